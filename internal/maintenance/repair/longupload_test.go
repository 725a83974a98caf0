package repair_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// trickle is a body that begins quickly, and then goes on slowly until it is told to end.
type trickle struct {
	c     *rig.Cluster
	quick []byte
	sent  bytes.Buffer
	end   bool
}

func (b *trickle) Read(into []byte) (int, error) {
	if len(b.quick) == 0 {
		if b.end {
			return 0, io.EOF
		}
		b.c.Sleep(time.Second)
		b.quick = noise(4 << 10)
	}
	count := copy(into, b.quick)
	b.sent.Write(into[:count])
	b.quick = b.quick[count:]
	return count, nil
}

// While one long body arrives, the operator gives the stores new disks. As the runbook says, that
// goes one store at a time, and only when the status is healthy. A minute more passes each time.
func TestALongUploadOutlivesTheReplacementOfDisks(t *testing.T) {
	t.Parallel()
	for name, during := range map[string]bool{"during the upload": true, "control: after it": false} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
				ctx, body := context.Background(), &trickle{c: c, quick: noise(20 << 20)}
				replaceDisks := func() {
					for _, store := range []string{"store-1", "store-2", "store-3"} {
						c.CutPower(store)
						c.Wipe(store)
						c.Start(store)
						c.Sleep(time.Minute)
						for range 60 {
							if c.Healthy() {
								break
							}
							c.Sleep(time.Second)
						}
						if !c.Healthy() {
							t.Logf("the status warns after %s, so the operator stops", store)
							return
						}
						t.Logf("%s has a new disk, and the status is healthy", store)
					}
				}
				put := task.Start(c.Runtime, func() (*catalog.Info, error) {
					return c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/archive", Body: body, Length: -1})
				})
				c.Sleep(time.Minute)
				if during {
					replaceDisks()
				}
				body.end = true
				if _, err := put.Result(); err != nil {
					t.Logf("the upload was refused, which loses nothing: %v", err)
					return
				}
				if !during {
					replaceDisks()
				}

				var got bytes.Buffer
				reader, err := c.Files.Open(ctx, "default/archive", files.Whole)
				if err == nil {
					defer reader.Close()
					_, err = reader.WriteTo(&got)
				}
				if err != nil || !bytes.Equal(got.Bytes(), body.sent.Bytes()) {
					fsck, _ := c.Inspector.Fsck(ctx)
					t.Errorf("the upload of %d bytes was acknowledged, but a read gets: %v; fsck counts %d missing chunks", body.sent.Len(), err, fsck.MissingChunks)
				}
			})
		})
	}
}

func TestALongUploadIsAcknowledgedWithAllItsCopies(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *rig.Cluster, store string){
		"a disk is replaced": func(c *rig.Cluster, store string) {
			c.CutPower(store)
			c.Wipe(store)
			c.Start(store)
		},
		"a store dies":       (*rig.Cluster).CutPower,
		"a store is cut off": (*rig.Cluster).Isolate,
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				ctx, body := context.Background(), &trickle{c: c, quick: noise(20 << 20)}
				c.Must(c.Repacker.Pause(ctx))
				put := task.Start(c.Runtime, func() (*catalog.Info, error) {
					return c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/archive", Body: body, Length: -1})
				})
				c.Sleep(time.Minute)
				fault(c, records(c)[0].Copies[0].Store)
				c.Sleep(time.Minute)
				body.end = true
				_, err := put.Result()
				c.Must(err)

				fsck, err := c.Inspector.Fsck(ctx)
				c.Must(err)
				c.Check(fsck.MissingChunks+fsck.UnderReplicatedChunks == 0, "at the acknowledgement, fsck finds %+v", fsck)
				c.Check(bytes.Equal(c.Read("default/archive"), body.sent.Bytes()), "the file is wrong")
			})
		})
	}
}
