package rpc

import (
	"bytes"
	"context"
	"sync"
	"testing"
)

type borrowed struct {
	blob
	release func()
}

func (b *borrowed) SetRelease(release func()) { b.release = release }

type returning struct{ blob }

func (*returning) ReleasesRequest() {}

func TestOnlyBuffersThatWereGivenBackAreUsedAgain(t *testing.T) {
	eachClass(t, onlyBuffersThatWereGivenBackAreUsedAgain)
}

func onlyBuffersThatWereGivenBackAreUsedAgain(t *testing.T, class TrafficClass) {
	const calls, length = 64, 300 << 10
	var mu sync.Mutex
	kept := map[byte][][]byte{}
	keep := func(content []byte) {
		mu.Lock()
		defer mu.Unlock()
		kept[content[0]] = append(kept[content[0]], content)
	}
	p := newPair(t, Mux{
		"keep": func(ctx context.Context, request []byte) (Message, error) {
			keep(request)
			return echo(ctx, request)
		},
		"return": func(_ context.Context, request []byte) (Message, error) { return &returning{bytes.Clone(request)}, nil },
	})
	for i := range byte(calls) {
		request, response := blob(bytes.Repeat([]byte{i}, length)), &borrowed{}
		err := p.client.Call(t.Context(), p.target(), Route{Name: []string{"keep", "return"}[i%2], Class: class}, &request, response)
		if err != nil || !bytes.Equal(response.blob, request) {
			t.Fatalf("call %d came back changed, or with %v", i, err)
		}
		if i%3 == 0 {
			keep(response.blob)
		} else {
			response.release()
		}
	}
	for want, contents := range kept {
		for _, content := range contents {
			if bytes.Count(content, []byte{want}) != length {
				t.Errorf("the buffer of call %d was used again while it was kept", want)
			}
		}
	}
}
