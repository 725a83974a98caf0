package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestBatchesThatAreSplitByCellLandOnceAndInOrderWhileGatewaysFail(t *testing.T) {
	if testing.Short() {
		t.Skip("needs ten meta nodes")
	}
	cluster := testcluster.Start(t, testcluster.Options{Meta: 10, Gateways: 3})
	cluster.WaitStatus(t, "two cells", func(s testcluster.Status) bool { return len(s.Cells) == 2 })
	c := connect(t, client.Cluster{Gateways: cluster.Gateways[1:], Token: cluster.Token}, client.Options{})
	batcher := c.Batcher()

	var producers sync.WaitGroup
	var rounds atomic.Int64
	producing, stop := context.WithCancel(t.Context())
	defer producers.Wait()
	defer stop()
	produce := func(name string, files, appends int, send func([]client.Append) []client.AppendResult) {
		file := func(i int) client.File { return c.File("default", fmt.Sprint(name, "/", i%files)) }
		contents := make([][]byte, files)
		for round := 0; round == 0 || producing.Err() == nil; round++ {
			batch := make([]client.Append, appends)
			for i := range batch {
				batch[i] = client.Append{File: file(i), Data: fmt.Appendf(nil, "%d %*d\n", round, i, i)}
			}
			for i, result := range send(batch) {
				if result.Err != nil || result.Offset != int64(len(contents[i%files])) {
					t.Errorf("%s has %d bytes, and the next append got %+v", file(i), len(contents[i%files]), result)
					return
				}
				contents[i%files] = append(contents[i%files], batch[i].Data...)
			}
		}
		for i, want := range contents {
			reader := must(file(i).Open(t.Context()))
			if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s differs: %d bytes of %d, %v", file(i), len(got), len(want), err)
			}
			_ = reader.Close()
		}
	}
	producers.Go(func() {
		produce("all", 40, 120, func(batch []client.Append) []client.AppendResult {
			defer rounds.Add(1)
			return c.AppendAll(t.Context(), batch)
		})
	})
	for i := range 200 {
		producers.Go(func() {
			produce(fmt.Sprint("batched-", i), 1, 1, func(one []client.Append) []client.AppendResult {
				appended, err := batcher.Append(t.Context(), one[0].File, one[0].Data)
				return []client.AppendResult{{Appended: appended, Err: err}}
			})
		})
	}
	progress := func(what string) {
		goal := rounds.Load() + 20
		cluster.WaitStatus(t, "appends "+what, func(testcluster.Status) bool { return rounds.Load() >= goal || t.Failed() })
	}
	progress("at first")
	gateways := cluster.Role("gateway")
	gateways[1].Pause(t)
	progress("beside a frozen gateway")
	gateways[1].Resume(t)
	progress("after it has woken")
	gateways[2].Kill(t)
	progress("beside a dead gateway")
}
