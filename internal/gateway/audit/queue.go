package audit

import (
	"cmp"
	"slices"
)

// queue has the lines that wait, apart for each key. So no key's line waits for another's backlog, and each key's keep their order.
type queue struct {
	byKey [][]*queued
	added uint64
}

func (q *queue) indexOf(key string) int {
	return slices.IndexFunc(q.byKey, func(lines []*queued) bool { return lines[0].key == key })
}

func (q *queue) add(line *queued) {
	q.added++
	line.number = q.added
	if i := q.indexOf(line.key); i >= 0 {
		q.byKey[i] = append(q.byKey[i], line)
	} else {
		q.byKey = append(q.byKey, []*queued{line})
	}
}

func inOrder(a, b *queued) int { return cmp.Compare(a.number, b.number) }

// peek returns the next batch, which is for the bucket of the oldest line. The keys take turns, by the age of their oldest.
func (q *queue) peek() (batch []*queued) {
	slices.SortFunc(q.byKey, func(a, b []*queued) int { return inOrder(a[0], b[0]) })
	for rest, bytes := slices.Clone(q.byKey), 0; len(rest) > 0 && bytes < batchBytes; {
		for i, lines := range rest {
			if rest[i] = nil; lines[0].bucket == q.byKey[0][0].bucket && bytes < batchBytes {
				batch, rest[i], bytes = append(batch, lines[0]), lines[1:], bytes+len(lines[0].text)+sealBytes
			}
		}
		rest = slices.DeleteFunc(rest, func(lines []*queued) bool { return len(lines) == 0 })
	}
	slices.SortFunc(batch, inOrder)
	return batch
}

// drop removes a batch that peek has returned.
func (q *queue) drop(batch []*queued) {
	for _, line := range batch {
		i := q.indexOf(line.key)
		q.byKey[i][0] = nil
		if q.byKey[i] = q.byKey[i][1:]; len(q.byKey[i]) == 0 {
			q.byKey = slices.Delete(q.byKey, i, i+1)
		}
	}
}

// makesRoom reports whether some line may use the emergency space.
func (q *queue) makesRoom() bool {
	return slices.ContainsFunc(q.byKey, func(lines []*queued) bool {
		return slices.ContainsFunc(lines, func(line *queued) bool { return line.makesRoom })
	})
}
