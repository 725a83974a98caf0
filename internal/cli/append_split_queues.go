package cli

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"fernhill.example/quarry/client"
)

const (
	// maxShareBytes bounds the lines that are joined for one file. With its headers, that append is within nginx's default limit of 1 MiB.
	maxShareBytes = 1000 << 10
	// A splitter stops reading once it holds heldBytesInOutage. If other files are stored meanwhile, as when only
	// one shard is down, it goes on up to heldBytesBesideOutage. Each line counts with lineOverheadBytes more.
	heldBytesInOutage, heldBytesBesideOutage = 1 << 20, 64 << 20
	lineOverheadBytes                        = 64
	// mostCalls bounds the repeats in an outage, which each call makes about once a second.
	mostCalls = 256
)

// splitQueues has a queue of lines for each file, so that one which must wait holds up no other. The stream's lock guards it.
type splitQueues struct {
	byFile map[client.File]*fileQueue
	// ready has the queues that no call is sending.
	ready   []*fileQueue
	changed sync.Cond
	// calls counts those under way, and freshCalls those of them that have met no failure.
	calls, freshCalls int
	heldBytes         int
	// partialOutage says that lines were stored while others were held up.
	partialOutage bool
	unreported    []troubledLine
}

type fileQueue struct {
	file  client.File
	lines []queuedLine
	// sending is how many of the lines a call has.
	sending int
}

type queuedLine struct {
	at inputPlace
	// text is the end of whole.
	whole, text []byte
}

// troubledLine is one that may not be stored exactly once.
type troubledLine struct {
	queuedLine
	result *client.Shipped
}

// send queues lines for their files. It returns when each is stored or held up, and there is room for more.
func (s *splitter) send(lines []byte) {
	q := &s.queues
	for line := range bytes.Lines(lines) {
		line = bytes.Clone(line) // One that is held must not keep its whole portion in memory.
		file, text, err := s.parse(line)
		queued := queuedLine{s.losses.count(line), line, text}
		if err != nil {
			s.noteTrouble(queued, failed(err))
			continue
		}
		if q.byFile[file] == nil {
			q.byFile[file] = &fileQueue{file: file}
			q.ready = append(q.ready, q.byFile[file])
		}
		queue := q.byFile[file]
		queue.lines = append(queue.lines, queued)
		q.heldBytes += len(line) + lineOverheadBytes
	}
	for s.dispatch(); q.freshCalls > 0 || q.full(); {
		q.changed.Wait()
	}
	s.report()
}

func (q *splitQueues) full() bool {
	return q.calls >= mostCalls || q.heldBytes > heldBytesBesideOutage || q.heldBytes > heldBytesInOutage && !q.partialOutage
}

// nextShare joins the first lines.
func (f *fileQueue) nextShare() client.Append {
	share := client.Append{File: f.file}
	for f.sending = 0; f.sending < len(f.lines); f.sending++ {
		text := f.lines[f.sending].text
		if f.sending > 0 && len(share.Data)+len(text) > maxShareBytes {
			break
		}
		share.Data = append(share.Data, text...)
	}
	return share
}

// dispatch starts one call for all queues that are ready.
func (s *splitter) dispatch() {
	q := &s.queues
	sent := q.ready
	if q.ready = nil; s.stopped != nil {
		for _, queue := range sent {
			queue.sending = len(queue.lines)
			s.settle(queue, failed(errNotSent))
		}
	} else if len(sent) > 0 {
		appends := make([]client.Append, len(sent))
		for i, queue := range sent {
			appends[i] = queue.nextShare()
		}
		q.calls, q.freshCalls = q.calls+1, q.freshCalls+1
		go s.call(sent, appends)
	}
}

func (s *splitter) call(sent []*fileQueue, appends []client.Append) {
	q := &s.queues
	change := func(do func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if do(); q.freshCalls == 0 {
			s.report()
		}
		q.changed.Broadcast()
	}
	endFreshness := sync.OnceFunc(func() { change(func() { q.freshCalls-- }) })
	s.ship(appends, endFreshness, func(finished map[int]client.Shipped) {
		change(func() {
			for _, i := range slices.Sorted(maps.Keys(finished)) {
				if result := finished[i]; result.Err == nil {
					s.show(namedAppend{sent[i].file.String(), result.Appended})
					q.partialOutage = q.partialOutage || q.calls > q.freshCalls || len(finished) < len(sent)
				} else if s.concernsAll(result.Err) {
					s.stop(result.Err)
				}
				s.settle(sent[i], finished[i])
			}
			s.dispatch()
		})
	})
	endFreshness()
	change(func() { q.calls-- })
}

// settle takes the lines that were being sent out of their queue.
func (s *splitter) settle(queue *fileQueue, result client.Shipped) {
	q := &s.queues
	for _, line := range queue.lines[:queue.sending] {
		if q.heldBytes -= len(line.whole) + lineOverheadBytes; result.Err != nil || result.Repeated {
			s.noteTrouble(line, result)
		}
	}
	q.partialOutage = q.partialOutage && q.heldBytes > 0
	if queue.lines = slices.Delete(queue.lines, 0, queue.sending); len(queue.lines) > 0 {
		q.ready = append(q.ready, queue)
	} else {
		delete(q.byFile, queue.file)
	}
}

func (s *splitter) noteTrouble(line queuedLine, result client.Shipped) {
	q, shared := &s.queues, &result
	if last := len(q.unreported) - 1; last >= 0 && sameFate(*q.unreported[last].result, result) {
		shared = q.unreported[last].result // A result is far longer than most lines.
	}
	q.unreported = append(q.unreported, troubledLine{line, shared})
}

// report records the troubled lines in their order, in runs that met the same fate.
func (s *splitter) report() {
	if s.skipping { // Nothing may come between the pieces of that line.
		return
	}
	lines := s.queues.unreported
	slices.SortFunc(lines, func(a, b troubledLine) int { return cmp.Compare(a.at.offset, b.at.offset) })
	for s.queues.unreported = nil; len(lines) > 0; {
		first, run := lines[0], lines[0].whole
		for lines = lines[1:]; len(lines) > 0 && lines[0].at.offset == first.at.offset+int64(len(run)) && sameFate(*lines[0].result, *first.result); lines = lines[1:] {
			run = append(run, lines[0].whole...)
		}
		s.losses.recordAt(first.at, run, *first.result)
	}
}
