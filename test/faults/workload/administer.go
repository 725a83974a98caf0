package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const day = 24 * time.Hour

// lifeOf is the state of a bucket whose new files live that long. Zero is no rule.
func lifeOf(ttl time.Duration) string { return fmt.Sprintf("%d days", ttl.Round(day)/day) }

// administer takes one bucket or key after another through a short and busy life.
func (c *client) administer(ctx context.Context) {
	for sleep(ctx, c.upTo(2*time.Second)) {
		a := &administrator{client: c, subject: c.run + "-" + strconv.FormatUint(c.lastID.Add(1), 10), began: c.recorder.Now()}
		if c.random.IntN(3) == 0 {
			a.keepKey(ctx)
		} else {
			a.keepBucket(ctx)
		}
		a.stragglers.Wait()
	}
}

// keepBucket creates, rules and deletes a bucket in any order. No two rules are alike,
// and no change has a reason to be refused.
func (a *administrator) keepBucket(ctx context.Context) {
	var state string
	for days := range 8 {
		answer := a.carryOut(ctx, a.nextForBucket(state, days+1))
		if state = answer.State; !answer.Succeeded() {
			return
		}
		a.look(ctx, a.rules)
		a.repeatOne(ctx)
		if state != "" && a.random.IntN(2) == 0 {
			a.look(ctx, a.newFile())
		}
		a.think(ctx)
	}
	a.stragglers.Wait()
	a.look(ctx, a.rules)
	if state != "" {
		a.carryOut(ctx, a.deleteBucket())
	}
}

func (a *administrator) nextForBucket(state string, days int) change {
	const lifecycle = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>%d</Days></Expiration></Rule></LifecycleConfiguration>"
	ttl, native, s3 := time.Duration(days)*day, "/v1/buckets/"+a.subject, "/"+a.subject
	choices := []change{
		{history.Call{Verb: history.SetRule, State: lifeOf(ttl)}, http.MethodPut, native, fmt.Sprintf(`{"rules": [{"prefix": "", "ttl_seconds": %.0f}]}`, ttl.Seconds())},
		{history.Call{Verb: history.SetRule, State: lifeOf(ttl), API: history.S3}, http.MethodPut, s3 + "?lifecycle", fmt.Sprintf(lifecycle, days)},
		a.deleteBucket(),
	}
	if state == "" {
		choices[1] = change{history.Call{Verb: history.CreateBucket, State: lifeOf(0), API: history.S3}, http.MethodPut, s3, ""}
		choices[2] = change{history.Call{Verb: history.CreateBucket, State: lifeOf(0)}, http.MethodPut, native, ""}
	}
	return choices[a.random.IntN(len(choices))]
}

func (a *administrator) deleteBucket() change {
	return change{history.Call{Verb: history.DeleteBucket, API: history.S3}, http.MethodDelete, "/" + a.subject, ""}
}

// keepKey creates a key, and revokes it.
func (a *administrator) keepKey(ctx context.Context) {
	key := a.carryOut(ctx, change{history.Call{Verb: history.CreateKey}, http.MethodPost, "/v1/keys", fmt.Sprintf(`{"name": %q, "right": "read"}`, a.subject)})
	if !key.Succeeded() {
		return
	}
	a.repeatOne(ctx)
	a.look(ctx, a.keys)
	if !a.carryOut(ctx, change{history.Call{Verb: history.RevokeKey}, http.MethodDelete, "/v1/keys/" + key.State, ""}).Succeeded() {
		return
	}
	a.repeatOne(ctx)
	a.stragglers.Wait()
	a.look(ctx, a.keys)
}

// A finder asks one gateway for the subject's state.
type finder func(ctx context.Context, gateway string) (string, error)

func (a *administrator) look(ctx context.Context, find finder) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeLimit)
	defer cancel()
	look := history.Call{Subject: a.subject, Verb: history.Look, Call: a.recorder.Now(), Status: http.StatusOK}
	err := a.retry(ctx, func(ctx context.Context, gateway string) (err error) {
		look.Gateway = gateway
		look.State, err = find(ctx, gateway)
		return err
	})
	if status, answered := errors.AsType[statusError](err); answered && doubt(int(status), "") == nil {
		look.Status, look.State = int(status), ""
	} else if err != nil {
		return
	}
	look.Return = a.recorder.Now()
	a.recorder.Record(history.Event{Call: &look})
}

func (a *administrator) rules(ctx context.Context, gateway string) (string, error) {
	var bucket struct {
		Rules []struct {
			Seconds int64 `json:"ttl_seconds"`
		}
	}
	err := a.admin(ctx, http.MethodGet, gateway+"/v1/buckets/"+a.subject, nil, &bucket)
	var ttl time.Duration
	for _, rule := range bucket.Rules {
		ttl += time.Duration(rule.Seconds) * time.Second
	}
	return lifeOf(ttl), err
}

// newFile tells a bucket's rule by its effect, and leaves the bucket empty.
func (a *administrator) newFile() finder {
	put := change{history.Call{Change: a.lastID.Add(1)}, http.MethodPut, "/v1/files/" + a.subject + "/a", "a record"}
	remove := change{history.Call{Change: a.lastID.Add(1)}, http.MethodDelete, put.path, ""}
	return func(ctx context.Context, gateway string) (string, error) {
		made := a.send(ctx, put, gateway)
		if err := made.failure(); err != nil {
			return "", err
		}
		return lifeOf(max(0, moment(made.header.Get("Quarry-Expires-At"))-a.recorder.Now())), a.send(ctx, remove, gateway).failure()
	}
}

func (a *administrator) keys(ctx context.Context, gateway string) (string, error) {
	var list struct{ Keys []struct{ ID, Name string } }
	err := a.admin(ctx, http.MethodGet, gateway+"/v1/keys", nil, &list)
	var ids []string
	for _, key := range list.Keys {
		if key.Name == a.subject {
			ids = append(ids, key.ID)
		}
	}
	return strings.Join(ids, " "), err
}
