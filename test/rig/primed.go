package rig

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
)

// LogRecord returns some lines of a log.
func (c *Cluster) LogRecord(length int) (record []byte) {
	for len(record) < length {
		record = fmt.Appendf(record, "level=info msg=\"request served\" method=GET path=/api/v2/orders trace=%016x\n", c.Runtime.Random())
	}
	return record[:length]
}

// Prime has the gateway stage the default bucket's records primed for the next 20 seconds. It leaves the file "default/sample".
func (c *Cluster) Prime() {
	sample := make([]files.Append, 30)
	for i := range sample {
		sample[i] = files.Append{Name: "default/sample", Data: c.LogRecord(3 << 10)}
	}
	for _, result := range c.Files.AppendAll(context.Background(), sample) {
		c.Must(result.Err)
	}
	c.Sleep(time.Millisecond)
}
