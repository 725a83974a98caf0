package mount

import (
	"cmp"
	"crypto/rand"
	"errors"

	"fernhill.example/quarry/client"
)

// send stores a run in the file, whatever name that has by now.
func (q *writeQueue) send(r run) error {
	if r.offset == atEnd {
		return q.sendAppend(r)
	}
	return q.file.request(func(name client.File) error {
		if r.mayBeAppend {
			return q.sendSparingOthers(name, r)
		}
		return q.sendAt(name, r)
	})
}

// sendAppend is one request under all the names that it tries. So an attempt that got no answer cannot store the bytes a second time.
func (q *writeQueue) sendAppend(r run) error {
	key, lastEnd := rand.Text(), q.size.Load()
	var inDoubt *client.File
	return q.file.request(func(name client.File) error {
		options := []client.WriteOption{client.IfFileID(q.file.id), client.WithIdempotencyKey(key)}
		if inDoubt != nil {
			options = append(options, client.FirstSentTo(*inDoubt))
		}
		if r.resumesCall {
			options = append(options, client.IfSize(lastEnd))
		}
		result, err := name.Append(q.file.m.ctx, r.data, options...)
		if err == nil {
			q.file.noteContent(result.Info)
			q.size.Store(result.Size)
			q.ownSize.Store(r.kernelEnd)
		} else if inDoubt == nil && errors.Is(err, client.ErrUnknownOutcome) {
			inDoubt = &name
		} else if inDoubt == nil && errors.Is(err, client.ErrPreconditionFailed) {
			key = rand.Text() // No attempt with the old one can land, and it would be refused even once the file has this name again.
		}
		if r.resumesCall && isRefusal(err, client.ErrPreconditionFailed) {
			_, err = q.file.m.statOf(name, q.file.id)
			return cmp.Or(err, errTorn)
		}
		return err
	})
}

// sendAt makes an append even of a plain write at the file's end, so that the file can be followed and read by time.
func (q *writeQueue) sendAt(name client.File, r run) error {
	if r.offset == q.size.Load() {
		if err := q.sendIfSize(name, r, r.offset); !isRefusal(err, client.ErrPreconditionFailed) {
			return err
		}
	}
	return q.overwrite(name, r)
}

// sendSparingOthers fails rather than overwrite bytes that another host has added.
func (q *writeQueue) sendSparingOthers(name client.File, r run) error {
	for size := q.ownSize.Load(); ; {
		if err := q.sendIfSize(name, r, size); !isRefusal(err, client.ErrPreconditionFailed) {
			return err
		}
		info, err := q.file.m.statOf(name, q.file.id)
		if err != nil {
			return err
		} else if size = info.Size; size > r.offset {
			return errEndMoved
		}
	}
}

func (q *writeQueue) sendIfSize(name client.File, r run, size int64) error {
	if size != r.offset {
		return q.overwrite(name, r, client.IfSize(size))
	}
	result, err := name.Append(q.file.m.ctx, r.data, client.IfFileID(q.file.id), client.IfSize(size))
	if err == nil {
		q.noteStored(r, result.Info)
	}
	return err
}

func (q *writeQueue) overwrite(name client.File, r run, conditions ...client.WriteOption) error {
	defer q.file.rewrites.Add(1)
	info, err := q.file.m.fillingGap(name, q.file.id, r.offset, func() (client.Info, error) {
		return name.Overwrite(q.file.m.ctx, r.offset, r.data, append(conditions, client.IfFileID(q.file.id))...)
	})
	if err == nil {
		q.noteStored(r, info)
	}
	return err
}

func (q *writeQueue) noteStored(r run, left client.Info) {
	q.file.noteContent(left)
	q.size.Store(left.Size)
	// Another host may have shortened the file. But the kernel knows its new size only if the run ends there.
	if r.kernelEnd == left.Size || r.kernelEnd > q.ownSize.Load() {
		q.ownSize.Store(r.kernelEnd)
	}
}

// setSize is for a size that the kernel knows too.
func (q *writeQueue) setSize(size int64) {
	q.size.Store(size)
	q.ownSize.Store(size)
}

// watchSize is called before a stat, and its result with what the kernel is then told. If the size of a
// file that was shortened were kept, bytes with which another host fills it up again would pass for this mount's.
func (o *openFiles) watchSize(id string) (told func(client.Info)) {
	f := o.find(id)
	if f == nil {
		return func(client.Info) {}
	}
	before := f.writes.ownSize.Load()
	return func(info client.Info) {
		if info.FileID == id && info.Size < before {
			f.writes.ownSize.CompareAndSwap(before, info.Size)
		}
	}
}
