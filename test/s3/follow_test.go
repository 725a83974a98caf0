package s3

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// wantFollowedOnce makes a change that adds the line "new" once a follower has had the line "old".
func (b bucket) wantFollowedOnce(change func()) {
	b.put("log", []byte("old\n"))
	ctx, cancel := context.WithTimeout(b.t.Context(), testcluster.Timeout)
	defer cancel()
	c, followed := must(client.New(client.Cluster{Gateways: b.cluster.Gateways, Token: b.cluster.Token}, client.Options{}))(b.t), ""
	for line, err := range c.FollowPrefix(ctx, *b.name, "", func(client.File, client.Info) (int64, error) { return 0, nil }) {
		b.t.Log("followed", line.Text, err)
		if followed == "" {
			change()
		}
		if followed += line.Text; line.Text == "new" {
			break
		}
	}
	equal(b.t, "the followed lines", followed, "old"+"new")
}

func TestAPatchAtTheEndHasNoLineFollowedAgain(t *testing.T) {
	b := newBucket(t)
	b.wantFollowedOnce(func() { b.native("PATCH", "log?offset=4", []byte("new\n")).Want(t, http.StatusOK) })
}

func TestACopyOntoItselfInPartsHasNoLineFollowedAgain(t *testing.T) {
	b := newBucket(t)
	b.wantFollowedOnce(func() {
		b.copyInParts("log", *b.name+"/log", "bytes=0-3")
		b.grow("new\n")
	})
}

func TestAnEmptyFileIsFollowedOncePlainLinesHaveDroppedItsEncoding(t *testing.T) {
	b := newBucket(t)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	c := must(client.New(client.Cluster{Gateways: b.cluster.Gateways, Token: b.cluster.Token}, client.Options{}))(t)
	must(c.File(*b.name, "log").Put(ctx, new(bytes.Buffer), client.WithContentEncoding("gzip")))(t)
	b.put("1", []byte("first listing\n"))
	for line, err := range c.FollowPrefix(ctx, *b.name, "", func(client.File, client.Info) (int64, error) { return 0, nil }) {
		if t.Log("followed", line.Text, err); ctx.Err() != nil {
			t.Fatal("the line is not followed")
		}
		switch line.Text {
		case "first listing":
			b.put("2", []byte("later listing\n"))
		case "later listing":
			b.grow("new\n")
		case "new":
			return
		}
	}
}
