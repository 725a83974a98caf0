package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const (
	recyclers = 4
	// Each leaves so many files in the trash before it takes one out.
	trashDepth = 20
)

// RunWithTrash is Run with clients of the trash, who begin as soon as the cluster allows one.
// The others' bucket then gets a short one, which must change none of their answers.
func (w *Workload) RunWithTrash(ctx context.Context) {
	var group sync.WaitGroup
	for lane := range uint64(recyclers) {
		r := &recycler{client: w.newClient(5<<32+lane, fmt.Sprint(lane)), bucket: w.run + "-trash"}
		group.Go(func() { r.recycle(ctx) })
	}
	w.Run(ctx)
	w.lastSlowRead(ctx)
	group.Wait()
}

// A recycler loses files in every way, and later restores or purges them.
type recycler struct {
	*client
	bucket string
}

type trashedFile struct {
	history.TrashRound
	id string
}

func (r *recycler) recycle(ctx context.Context) {
	for r.insist(ctx, http.MethodPut, "/v1/buckets/"+r.bucket, `{"trash_seconds": 86400}`).status != http.StatusOK {
		if !sleep(ctx, time.Second/4) {
			return
		}
	}
	r.insist(ctx, http.MethodPut, "/v1/buckets/default", `{"trash_seconds": 10}`)
	var trashed []*trashedFile
	for round := 0; sleep(ctx, r.upTo(10*r.options.Think)); round++ {
		if trashed = append(trashed, r.lose(ctx, fmt.Sprintf("%s-%d.", r.family, round))); len(trashed) > trashDepth {
			r.takeOut(ctx, trashed[0])
			trashed = trashed[1:]
		}
	}
	for _, file := range trashed {
		r.takeOut(ctx, file)
	}
}

// insist repeats a request under one idempotency key until it has a definite answer, even after ctx is done.
func (r *recycler) insist(ctx context.Context, method, path, body string) (answer reply) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeLimit)
	defer cancel()
	request := change{history.Call{Change: r.lastID.Add(1)}, method, path, body}
	_ = r.retry(ctx, func(ctx context.Context, gateway string) error { // the status tells
		answer = r.send(ctx, request, gateway)
		return answer.failure()
	})
	return answer
}

func (r *recycler) lose(ctx context.Context, key string) *trashedFile {
	f := &trashedFile{TrashRound: history.TrashRound{Key: key, Way: []string{"delete", "put", "truncate", "rename"}[r.random.IntN(4)]}}
	write := func(method, ending, body string) {
		f.Statuses = append(f.Statuses, r.insist(ctx, method, "/v1/files/"+r.bucket+"/"+key+ending, body).status)
	}
	for range []int{1, 2, 3, 20}[r.random.IntN(4)] {
		line := fmt.Sprintln(r.random.Uint64())
		f.Content += line
		write(http.MethodPost, "?append", line)
	}
	switch f.Way {
	case "delete":
		write(http.MethodDelete, "", "")
	case "put":
		write(http.MethodPut, "", "new")
	case "truncate":
		write(http.MethodPost, "?truncate=0", "")
	case "rename":
		write(http.MethodPut, "draft", "new")
		write(http.MethodPost, "draft?rename="+r.bucket+"/"+key, "")
	}
	f.Lost = r.recorder.Now()
	f.Listed, f.id = r.list(ctx, key)
	return f
}

func (r *recycler) list(ctx context.Context, prefix string) (sizes []int, lastID string) {
	var page struct {
		Files []struct {
			ID   string
			Size int
		}
	}
	if answer := r.insist(ctx, http.MethodGet, "/v1/trash/"+r.bucket+"?prefix="+prefix, ""); answer.failure() != nil || json.Unmarshal(answer.body, &page) != nil {
		return []int{-1}, "" // which no checker takes for a right answer
	}
	for _, file := range page.Files {
		sizes, lastID = append(sizes, file.Size), file.ID
	}
	return sizes, lastID
}

func (r *recycler) takeOut(ctx context.Context, f *trashedFile) {
	path, name := "/v1/trash/"+r.bucket+"/"+f.id, r.bucket+"/"+f.Key
	switch f.Purged = r.random.IntN(4) == 0; {
	case f.Purged:
		f.Taken = r.insist(ctx, http.MethodDelete, path, "").status
	case f.Way == "delete":
		f.Taken = r.insist(ctx, http.MethodPost, path+"?restore", "").status
	default:
		name += "old"
		f.Taken = r.insist(ctx, http.MethodPost, path+"?restore="+name, "").status
	}
	if f.LeftTrashAt = r.recorder.Now(); !f.Purged {
		f.Restored = string(r.insist(ctx, http.MethodGet, "/v1/files/"+name, "").body)
	}
	f.Left, _ = r.list(ctx, f.Key)
	r.recorder.Record(history.Event{TrashRound: &f.TrashRound})
}
