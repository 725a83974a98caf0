package raftgroup_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/task"
)

// list is a machine that appends each command to a list.
type list struct {
	cluster *cluster
	length  uint64
}

func (l *list) Apply(w kv.Writer, index uint64, now time.Time, command []byte) any {
	if hook := l.cluster.beforeApply; hook != nil {
		l.cluster.beforeApply = nil
		hook()
	}
	applied := fmt.Sprintf("%.8q as number %d at %d", command, l.length, now.UnixNano())
	if earlier, ok := l.cluster.history[index]; ok {
		l.cluster.check(earlier == applied, "index %d was applied as %s and as %s", index, earlier, applied)
	}
	l.cluster.history[index] = applied
	w.Set(binary.BigEndian.AppendUint64(nil, l.length), command)
	l.length++
	return string(command)
}

func (*list) Resume(kv.Writer, uint64)  {}
func (*list) Recover(kv.Writer, uint64) {}

func (*list) Flush(kv.Writer) {}
func (*list) Applied()        {}

func readList(r kv.Reader) (commands []string) {
	r.Scan(binary.BigEndian.AppendUint64(nil, 0), []byte{0xff}, func(_, value []byte) bool {
		commands = append(commands, string(value))
		return true
	})
	return commands
}

// slowStore lets other tasks, and crashes, happen around a flush.
type slowStore struct {
	*kv.Memory
	rt task.Runtime
}

func (s slowStore) Flush() {
	task.Sleep(context.Background(), s.rt, 20*time.Millisecond)
	s.Memory.Flush()
	task.Sleep(context.Background(), s.rt, 20*time.Millisecond)
}
