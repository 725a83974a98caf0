package rig

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Check ends the run unless something holds.
func (c *Cluster) Check(holds bool, format string, values ...any) {
	if !holds {
		panic(fmt.Sprintf("at %v: %s", c.world.Elapsed(), fmt.Sprintf(format, values...)))
	}
}

// Must ends the run on an error.
func (c *Cluster) Must(err error) { c.Check(err == nil, "%v", err) }

// Sleep lets simulated time pass.
func (c *Cluster) Sleep(pause time.Duration) { task.Sleep(context.Background(), c.Runtime, pause) }

// Until waits for something that must come within a time.
func (c *Cluster) Until(what string, within time.Duration, come func() bool) {
	for deadline := c.world.Elapsed() + within; !come(); c.Sleep(time.Second) {
		c.Check(c.world.Elapsed() < deadline, "waited %v in vain for %s", within, what)
	}
}

// Write appends, puts or overwrites.
func (c *Cluster) Write(verb catalog.Verb, name string, offset int64, data []byte) error {
	request := &files.Request{Verb: verb, Name: name, Offset: offset, Body: bytes.NewReader(data), Length: int64(len(data))}
	_, err := c.Files.Change(context.Background(), request)
	return err
}

// Append adds to a file.
func (c *Cluster) Append(name string, data []byte) error {
	return c.Write(catalog.Verb_VERB_APPEND, name, 0, data)
}

// Scatter adds many pieces of one byte to a file.
func (c *Cluster) Scatter(name string, pieces int) {
	task.Each(c.Runtime, pieces, 256, func(int) { c.Must(c.Append(name, []byte{1})) })
}

// Stat describes a file that must exist.
func (c *Cluster) Stat(name string) *catalog.Info {
	info, err := c.Files.Stat(context.Background(), name)
	c.Must(err)
	return info
}

// Read returns all of a file that must exist.
func (c *Cluster) Read(name string) []byte {
	reader, err := c.Files.Open(context.Background(), name, files.Whole)
	c.Must(err)
	defer reader.Close()
	var content bytes.Buffer
	_, err = reader.WriteTo(&content)
	c.Must(err)
	return content.Bytes()
}

// Stores returns where the last piece of a file is.
func (c *Cluster) Stores(name string) (stores []string) {
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
		stores = piece.Stores
		return nil
	})
	c.Must(err)
	return stores
}

// NameIn returns a name that a shard binds.
func (c *Cluster) NameIn(shard uint32) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("default/", i); entry.ShardOfName(name, c.Meta.Shards()) == shard {
			return name
		}
	}
}
