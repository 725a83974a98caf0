package raftgroup_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// logs is the model of a few files: where in a slab each of their extents lies.
type logs struct {
	*notes
	places   [3][]int64
	sizes    [3]int64
	written  int64
	renewals uint64
}

const logWriter, recordBytes = 1, 10

func logTarget(file int) *catalog.Target { return &catalog.Target{Name: fmt.Sprint("b/", file)} }

func (m *logs) newChunk(length int64) []*catalog.NewChunk {
	m.written += length
	chunk := &entry.Chunk{Slab: entry.NewID(1, 1<<20), Offset: m.written - length, Length: length, Staged: length == recordBytes}
	return []*catalog.NewChunk{{Chunk: chunk, End: m.written}}
}

// commitUnderLease renews the lease first, which each restart suspends.
func (m *logs) commitUnderLease(commands ...*catalog.Command) []*catalog.Result {
	for last := (&catalog.Result{}); ; {
		m.renewals++
		renew := &catalog.Renew{Lease: &catalog.Lease{Holder: logWriter, Sequence: m.renewals}, Ticket: &last.Ticket, Lifts: last.Suspension}
		results := m.commit(append([]*catalog.Command{{Kind: &catalog.Command_Renew{Renew: renew}}}, commands...)...)
		if last = results[0]; last.Outcome == catalog.Outcome_OUTCOME_DONE && last.Suspension == 0 {
			return results[1:]
		}
	}
}

// appendTo adds so many records to each of some files.
func (m *logs) appendTo(records int, files ...int) {
	var commands []*catalog.Command
	var offsets []int64
	for range records {
		for _, file := range files {
			c := &catalog.Change{Target: logTarget(file), Key: fmt.Appendf(nil, "%016d", m.written), Writer: logWriter, Chunks: m.newChunk(recordBytes)}
			commands, offsets = append(commands, &catalog.Command{Kind: &catalog.Command_Change{Change: c}}), append(offsets, m.sizes[file])
			m.places[file], m.sizes[file] = append(m.places[file], c.Chunks[0].Chunk.Offset), m.sizes[file]+recordBytes
		}
	}
	for i, result := range m.commitUnderLease(commands...) {
		m.check(result.Info != nil && result.Info.Offset == offsets[i], "the append at %d got %v", offsets[i], result)
	}
}

// look holds a file against the model.
func (m *logs) look(file int) (answer *catalog.Answer) {
	query := &catalog.FileQuery{Target: logTarget(file), Reader: logWriter, To: entry.MaxSize, Limit: catalog.MaxPage, Detail: true}
	for n := m.nodes[0]; answer == nil; {
		m.commit(catalog.SweepCommand()) // That starts the node if it has crashed.
		host := n.host
		m.on(n, func(ctx context.Context) {
			if view, err := host.Read(ctx, theGroup); err == nil {
				defer view.Close()
				answer = catalog.NewView(catalog.Settings{Shard: 1, Shards: 1}, view, sim.Epoch(), sim.Epoch()).Ask(query.Query())
			}
		})
	}
	at := func(x *entry.Extent, place int64) bool { return x.Chunk.Offset == place }
	m.check(answer.Entry.GetSize() == m.sizes[file] && slices.EqualFunc(answer.Extents, m.places[file], at), "file %d is %v, and not at %v", file, answer, m.places[file])
	return answer
}

// repack joins a file's first extents.
func (m *logs) repack(file, extents int) {
	a := m.look(file)
	to := a.Extents[extents-1].End()
	swap := &catalog.Swap{File: a.Entry.Id, To: to, Digest: entry.DigestOf(a.Entry, to, a.Extents[:extents]), Writer: logWriter, Chunks: m.newChunk(to), Until: entry.Never}
	result := m.commitUnderLease(&catalog.Command{Kind: &catalog.Command_Swap{Swap: swap}})[0]
	m.check(result.Outcome == catalog.Outcome_OUTCOME_DONE, "a swap got %v", result)
	m.places[file] = slices.Replace(m.places[file], 0, extents, swap.Chunks[0].Chunk.Offset)
}

func TestHotFilesOutlastACrashAtEveryStepOfACheckpoint(t *testing.T) {
	crashAtEveryStep(t, []string{
		"create hot", "write hot", "sync hot", "remove hot", "sync the folder", "commit to the store", "go on after a commit", "flush the store", "rename log",
	}, func(notes *notes) {
		m := &logs{notes: notes}
		m.adoptSideFiles()
		m.appendTo(20, 0, 1, 2)
		m.appendTo(100, 0, 1, 2)
		m.sleep(5 * time.Second)
		m.repack(0, 70)
		m.now += 2 * time.Minute // The last file cools.
		m.appendTo(150, 0, 1)
		m.repack(1, 270)
		m.sleep(15 * time.Second)
		m.step = nil
		m.crash(m.nodes[0])
		for file := range m.places {
			m.look(file)
		}
	})
}
