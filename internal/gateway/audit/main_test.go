package audit_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/test/rig"
)

var background = context.Background()

// door serves requests through one gateway, as the APIs do.
type door struct {
	*node.Gateway
	trail *audit.Trail
}

func newDoor(g *node.Gateway) door {
	trail := audit.New(audit.Config{Gateway: g.Config.Name, Runtime: g.Runtime, Meta: g.Meta, Files: g.Files, Keys: g.Keys, Logger: g.Logger})
	g.Runtime.Go(func() { trail.Run(background) })
	return door{g, trail}
}

func (d door) serve(kind audit.Kind, operation string, work func(context.Context) error) error {
	ctx, request, err := d.trail.Begin(background, kind, audit.Line{Operation: operation})
	if err == nil {
		err = work(ctx)
	}
	status := http.StatusOK
	if err != nil {
		status = http.StatusConflict
	}
	request.Finish(ctx, status, "")
	return err
}

func (d door) change(operation string, r files.Request, body string) error {
	if r.Verb <= catalog.Verb_VERB_OVERWRITE {
		r.Body, r.Length = strings.NewReader(body), int64(len(body))
	}
	return d.serve(audit.Change, operation, func(ctx context.Context) error {
		_, err := d.Files.Change(ctx, &r)
		return err
	})
}

func (d door) setAudit(operation, bucket string) error {
	return d.serve(audit.Repair, operation, func(ctx context.Context) error { return d.Buckets.SetAuditBucket(ctx, bucket) })
}

func (d door) putBucket(operation, bucket string) error {
	return d.serve(audit.Admin, operation, func(ctx context.Context) error { return d.Buckets.Put(ctx, buckets.Call{Bucket: bucket}, nil) })
}

// within does some work in a door's own process, and waits for it in the script's.
func within(c *rig.Cluster, d door, work func() error) (err error) {
	done := make(chan struct{})
	d.Runtime.Go(func() {
		err = work()
		close(done)
	})
	c.Runtime.Wait(background, done, task.Forever)
	return err
}

func trailFiles(c *rig.Cluster, bucket string) (names []string) {
	listed, _, err := c.Files.Browse(background, files.Listing{Bucket: bucket, Prefix: entry.AuditFolder, Limit: files.MaxListed})
	c.Must(err)
	for _, l := range listed {
		names = append(names, bucket+"/"+l.Key)
	}
	return names
}

// linesOf returns those of one operation, by status.
func linesOf(c *rig.Cluster, bucket, operation string) (lines []audit.Line) {
	for _, line := range readTrail(c, bucket) {
		if line.Operation == operation {
			lines = append(lines, line)
		}
	}
	slices.SortStableFunc(lines, func(a, b audit.Line) int { return a.Status - b.Status })
	return lines
}

func readTrail(c *rig.Cluster, bucket string) (lines []audit.Line) {
	for _, name := range trailFiles(c, bucket) {
		for text := range bytes.Lines(c.Read(name)) {
			var line audit.Line
			c.Must(json.Unmarshal(text, &line))
			lines = append(lines, line)
		}
	}
	return lines
}
