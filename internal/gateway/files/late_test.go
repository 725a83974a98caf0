package files_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// pastAllReceipts is longer than any receipt lasts.
const pastAllReceipts = 16 * time.Minute

func textRequest(verb catalog.Verb, name, text, key string) *files.Request {
	request := &files.Request{Verb: verb, Name: name, IdempotencyKey: key}
	if text != "" {
		request.Body, request.Length = strings.NewReader(text), int64(len(text))
	}
	return request
}

func changeIn(ctx context.Context, c *rig.Cluster, request *files.Request) error {
	_, err := c.Files.Change(ctx, request)
	return err
}

func putText(c *rig.Cluster, name, text string) {
	c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, []byte(text)))
}

// putTextElsewhere gives a name a file that lies in another shard than the name, as a rule.
func putTextElsewhere(c *rig.Cluster, name, text string) {
	from := c.NameIn(entry.ShardOfName(name, c.Meta.Shards())%uint32(c.Meta.Shards()) + 1)
	putText(c, from, text)
	c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: name}))
}

// textOf is empty for a name that is free.
func textOf(c *rig.Cluster, name string) string {
	if _, err := c.Files.Stat(context.Background(), name); errors.Is(err, files.ErrNotFound) {
		return ""
	}
	return string(c.Read(name))
}

func TestAnAbandonedRequestUndoesNoLaterWrite(t *testing.T) {
	lateRequests := map[string]func(name, other string) *files.Request{
		"put":       func(name, _ string) *files.Request { return textRequest(catalog.Verb_VERB_PUT, name, "late", "") },
		"keyed put": func(name, _ string) *files.Request { return textRequest(catalog.Verb_VERB_PUT, name, "late", "k") },
		"overwrite": func(name, _ string) *files.Request { return textRequest(catalog.Verb_VERB_OVERWRITE, name, "late", "") },
		"delete":    func(name, _ string) *files.Request { return textRequest(catalog.Verb_VERB_DELETE, name, "", "") },
		"truncate":  func(name, _ string) *files.Request { return textRequest(catalog.Verb_VERB_TRUNCATE, name, "", "") },
		"rename away": func(name, other string) *files.Request {
			return &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: name, Destination: other}
		},
		"rename onto": func(name, other string) *files.Request {
			return &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: other, Destination: name}
		},
	}
	remove := func(c *rig.Cluster, name string) {
		c.Must(changeIn(context.Background(), c, textRequest(catalog.Verb_VERB_DELETE, name, "", "")))
	}
	laterWrites := map[string]func(c *rig.Cluster, name string){
		"put":         func(c *rig.Cluster, name string) { putText(c, name, "newer") },
		"append":      func(c *rig.Cluster, name string) { c.Must(c.Append(name, []byte("newer"))) },
		"rename onto": func(c *rig.Cluster, name string) { putTextElsewhere(c, name, "newer") },
		"delete":      remove,
		"delete elsewhere": func(c *rig.Cluster, name string) {
			putTextElsewhere(c, name, "newer")
			remove(c, name)
		},
		"delete elsewhere, a while ago": func(c *rig.Cluster, name string) {
			putTextElsewhere(c, name, "newer")
			remove(c, name)
			c.Sleep(10 * time.Second)
		},
		"put that has expired": func(c *rig.Cluster, name string) {
			request := textRequest(catalog.Verb_VERB_PUT, name, "newer", "")
			request.Expiry = &entry.Expiry{Ttl: int64(time.Second)}
			c.Must(changeIn(context.Background(), c, request))
			c.Sleep(time.Second + time.Millisecond)
		},
	}
	for later, write := range laterWrites {
		t.Run(later, func(t *testing.T) {
			for late, request := range lateRequests {
				rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
					const name, other = "default/name", "default/other"
					putText(c, name, "first")
					putText(c, other, "other")
					abandoned, awaited := c.Abandoned(), c.Awaited()
					write(c, name)
					want := textOf(c, name)
					err := changeIn(abandoned, c, request(name, other))
					c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == want && textOf(c, other) == "other",
						"a late %s got %v, and %q has become %q", late, err, want, textOf(c, name))

					// A sender that still waits has not been told anything, so its request may come last. The key is unused.
					err = changeIn(awaited, c, request(name, other))
					c.Check(err == nil && textOf(c, name) != want || want == "" && errors.Is(err, files.ErrNotFound), "an awaited %s got %v", late, err)
				})
			}
		})
	}
}

func TestAnAbandonedRequestIsCarriedOutIfItIsTheLatest(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "first")
		older, newer, added := c.Abandoned(), c.Abandoned(), c.Abandoned()
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}))
		err := changeIn(older, c, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Minute)}})
		c.Check(errors.Is(err, meta.ErrSuperseded), "a late expiry got %v", err)
		c.Freeze(5 * time.Minute)
		c.Must(changeIn(older, c, textRequest(catalog.Verb_VERB_PUT, name, "older", "")))
		c.Must(changeIn(newer, c, textRequest(catalog.Verb_VERB_PUT, name, "newer", "")))
		c.Must(c.Append(name, []byte(";1")))
		c.Must(changeIn(added, c, textRequest(catalog.Verb_VERB_APPEND, name, ";2", "")))
		c.Check(textOf(c, name) == "newer;1;2", "the file has %q", textOf(c, name))
	})
}

func TestAnAbandonedPartOrCompletionReplacesNothingLater(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		const name = "default/name"
		now := context.Background()
		id, err := c.Files.BeginUpload(now, name, "", nil, entry.Tier_TIER_HOT)
		c.Must(err)
		putPart := func(ctx context.Context, number int64, text string) error {
			_, err := c.Files.PutPart(ctx, *textRequest(0, name, text, ""), id, number)
			return err
		}
		abandoned := c.Abandoned()
		c.Must(putPart(now, 1, "newer"))
		c.Check(errors.Is(putPart(abandoned, 1, "late"), meta.ErrSuperseded), "a late part has replaced a newer one")
		c.Must(putPart(abandoned, 2, "another"))
		putText(c, name, "newer")
		_, err = c.Files.CompleteUpload(abandoned, files.Request{Name: name}, id, &catalog.Assembly{Parts: []*catalog.ChosenPart{{Number: 1}}})
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late completion got %v", err)
	})
}

func TestAnAbandonedEndOfAnUploadDropsNoLaterPart(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		const name = "default/name"
		id, err := c.Files.BeginUpload(context.Background(), name, "", nil, entry.Tier_TIER_HOT)
		c.Must(err)
		putPart := func(number int64) {
			_, err := c.Files.PutPart(context.Background(), *textRequest(0, name, "part", ""), id, number)
			c.Must(err)
		}
		putPart(1)
		abandoned, awaited := c.Abandoned(), c.Awaited()
		putPart(2)
		err = c.Files.AbortUpload(abandoned, files.Request{Name: name}, id)
		c.Check(errors.Is(err, meta.ErrSuperseded), "a late abort got %v", err)
		_, err = c.Files.CompleteUpload(abandoned, files.Request{Name: name}, id, &catalog.Assembly{Parts: []*catalog.ChosenPart{{Number: 1}}})
		c.Check(errors.Is(err, meta.ErrSuperseded), "a late completion got %v", err)
		c.Must(c.Files.AbortUpload(awaited, files.Request{Name: name}, id))
	})
}

// The first attempts lie unread in a frozen gateway, behind a proxy that keeps their connections open.
func TestARequestThatOutlivesItsReceiptIsRefused(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		batch := func(ctx context.Context) error {
			results, err := c.Files.AppendBatch(ctx, strings.NewReader("x"), 1, func([]byte) ([]files.Append, error) {
				return []files.Append{{Name: "default/batch", IdempotencyKey: "k", Data: []byte("old")}}, nil
			})
			c.Must(err)
			return results[0].Err
		}
		all := func(ctx context.Context) []error {
			return []error{
				batch(ctx),
				changeIn(ctx, c, textRequest(catalog.Verb_VERB_APPEND, "default/append", "old", "k")),
				changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, "default/put", "old", "k")),
				changeIn(ctx, c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/put", Destination: "default/delete", IdempotencyKey: "k"}),
				changeIn(ctx, c, textRequest(catalog.Verb_VERB_DELETE, "default/delete", "", "k")),
			}
		}
		unread := c.Awaited()
		c.Must(errors.Join(all(context.Background())...))
		putText(c, "default/put", "new")
		putText(c, "default/delete", "new")
		c.Freeze(pastAllReceipts)
		for i, err := range all(unread) {
			c.Check(errors.Is(err, meta.ErrTooLate), "request %d got %v", i, err)
		}
		got := fmt.Sprint(textOf(c, "default/batch"), textOf(c, "default/append"), textOf(c, "default/put"), textOf(c, "default/delete"))
		c.Check(got == "oldoldnewnew", "the files have %q", got)
		c.Must(changeIn(context.Background(), c, textRequest(catalog.Verb_VERB_PUT, "default/put", "next", "other")))
	})
}

// No check by the gateway would help here, as it freezes between the last one and the commit.
func TestAGatewayThatFreezesInMidRequestCommitsNothingLate(t *testing.T) {
	for _, verb := range []catalog.Verb{catalog.Verb_VERB_PUT, catalog.Verb_VERB_RENAME} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			putText(c, "default/name", "first")
			request := &files.Request{Verb: verb, Name: "default/name", Destination: "default/other", IdempotencyKey: "k"}
			if verb == catalog.Verb_VERB_PUT {
				request = textRequest(verb, "default/name", "late", "k")
				request.Verify = func() (*entry.Attributes, error) {
					c.Freeze(3 * time.Minute)
					return nil, nil
				}
			} else {
				c.Overhear = func(from string, _, response rpc.Message) {
					if answer, ok := response.(*meta.Response); ok && from == "gateway-1" && len(answer.Results) > 0 && answer.Results[0].Transaction != nil {
						c.Overhear = nil
						c.Freeze(3 * time.Minute)
					}
				}
			}
			err := changeIn(context.Background(), c, request)
			c.Check(err != nil && textOf(c, "default/name") == "first", "%v got %v", verb, err)
		})
	}
}

// trickle delivers 64 KiB at a time, and calls before ahead of each.
type trickle struct {
	from   io.Reader
	before func()
	left   int
}

func (l *trickle) Read(buffer []byte) (int, error) {
	if l.left == 0 {
		l.before()
		l.left = 64 << 10
	}
	count, err := l.from.Read(buffer[:min(len(buffer), l.left)])
	l.left -= count
	return count, err
}

func TestASlowRepeatIsAppliedOnce(t *testing.T) {
	const name, pieces = "default/log", 32
	content := make([]byte, pieces*64<<10)
	send := func(c *rig.Cluster, content []byte, key string, takes time.Duration) error {
		body := &trickle{from: bytes.NewReader(content), before: func() { c.Sleep(takes / pieces) }}
		return changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, IdempotencyKey: key, Body: body, Length: int64(len(content))})
	}
	for story, play := range map[string]func(c *rig.Cluster){
		"late in the window, with the file in another shard": func(c *rig.Cluster) {
			c.Must(send(c, content, "k", 0))
			c.Sleep(catalog.IdempotencyWindow - time.Second)
			c.Must(send(c, content, "k", 6*time.Minute))
		},
		"while the first attempt is under way": func(c *rig.Cluster) {
			task.All(c.Runtime, func() { c.Must(send(c, content, "k", 2*time.Minute)) }, func() { c.Must(send(c, content, "k", 18*time.Minute)) })
		},
		"with another body": func(c *rig.Cluster) {
			c.Must(send(c, content, "k", 0))
			err := send(c, bytes.Repeat([]byte{1}, len(content)), "k", pastAllReceipts)
			c.Check(errors.Is(err, files.ErrKeyReused), "it got %v", err)
		},
		"a slow first attempt":     func(c *rig.Cluster) { c.Must(send(c, content, "k", pastAllReceipts)) },
		"a slow one without a key": func(c *rig.Cluster) { c.Must(send(c, content, "", pastAllReceipts)) },
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				putTextElsewhere(c, name, "x")
				play(c)
				c.Check(c.Stat(name).Size == int64(1+len(content)), "one append of %d bytes has made a file of %d", len(content), c.Stat(name).Size)
			})
		})
	}
}

func TestASlowEncodedAppendIsStoredOnce(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		var encoded bytes.Buffer
		zip := gzip.NewWriter(&encoded)
		_, err := zip.Write([]byte("line"))
		c.Must(errors.Join(err, zip.Close()))
		for range 2 {
			body := &trickle{from: bytes.NewReader(encoded.Bytes()), before: func() { c.Sleep(3 * time.Minute) }}
			c.Must(changeIn(c.Awaited(), c, &files.Request{
				Verb: catalog.Verb_VERB_APPEND, Name: "default/log", IdempotencyKey: "k", Body: body, Length: -1, Decoded: true, Encoding: "gzip",
			}))
		}
		c.Check(textOf(c, "default/log") == "line", "the file has %q", textOf(c, "default/log"))
	})
}

func TestABusyFileHoldsOffNoWaitingWriter(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		task.Each(c.Runtime, 32, 32, func(writer int) {
			for range 20 {
				if writer%2 == 0 {
					c.Must(c.Append("default/busy", []byte("more")))
				} else {
					putText(c, "default/busy", strings.Repeat("anew", 1<<(writer/2)))
				}
			}
		})
	})
}

// S3's copy of an object onto itself may have to read all of it, for a new checksum.
func TestALongPreparationIsNotTooLate(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		putText(c, "default/name", "first")
		set := func(takes time.Duration) *catalog.Info {
			info, err := c.Files.Change(c.Awaited(), &files.Request{
				Verb: catalog.Verb_VERB_SET_ATTRIBUTES, Name: "default/name", IdempotencyKey: "k",
				Prepare: func() (*entry.Attributes, error) {
					c.Sleep(takes)
					return &entry.Attributes{Sums: []*entry.Field{{Name: "CRC32", Value: "sum"}}}, nil
				},
			})
			c.Must(err)
			return info
		}
		first, repeat := set(3*time.Minute), set(pastAllReceipts)
		stored := c.Stat("default/name")
		c.Check(repeat.Version == first.Version && stored.Version == first.Version && len(stored.Attributes.GetSums()) == 1, "%v, then %v", first, stored)
	})
}

// No clock of a paused virtual machine shows the pause, so only the shard's can.
func TestARequestIsLateThoughItsGatewaysClocksStoodStill(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		unread := c.Awaited()
		c.Must(changeIn(context.Background(), c, textRequest(catalog.Verb_VERB_PUT, name, "old", "k")))
		putText(c, name, "new")
		c.Processes["repacker-1"].AfterFunc(pastAllReceipts, c.Processes["gateway-1"].Suspend())
		c.Sleep(20 * time.Second)
		err := changeIn(unread, c, textRequest(catalog.Verb_VERB_PUT, name, "old", "k"))
		c.Check(errors.Is(err, meta.ErrTooLate) && textOf(c, name) == "new", "it got %v", err)
		putText(c, name, "next")
	})
}
