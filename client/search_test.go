package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// withOwnGateways returns a cluster, and a client of all its gateways but the first, which the test may kill.
func withOwnGateways(t *testing.T) (*testcluster.Cluster, *client.Client) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 3})
	c, err := client.New(client.Cluster{Gateways: cluster.Gateways[1:], Token: cluster.Gateway(0).Token}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return cluster, c
}

func TestASearchOutlivesItsGateways(t *testing.T) {
	cluster, c := withOwnGateways(t)
	const lines = 300_000
	line := func(i int) string { return fmt.Sprintf("%099d", i%lines) }
	var text []byte
	for i := range lines {
		text = append(text, line(i)+"\n"...)
	}
	cluster.File(t, "0").Put(text)
	cluster.File(t, "1").Put(text)
	found := 0
	for got, err := range c.Search(t.Context(), client.DefaultBucket, client.SearchQuery{Pattern: "0"}) {
		if want := (client.Line{Key: fmt.Sprint(found / lines), Offset: int64(found % lines * 100), Text: line(found)}); got != want || err != nil {
			t.Fatalf("found %v and %v, want %v", got, err, want)
		}
		if found++; found%150_000 == 1 {
			cluster.File(t, "0").Append([]byte("0 of a later version\n"))
			for _, gateway := range cluster.Role("gateway")[1:] {
				if found == 1 {
					gateway.Stop(t)
				}
				gateway.Restart(t)
			}
		}
	}
	if found != 2*lines {
		t.Fatalf("found %d lines", found)
	}
}

func followPrefix(t *testing.T, c *client.Client) func() (client.Line, error, bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	next, stop := iter.Pull2(c.FollowPrefix(ctx, client.DefaultBucket, "logs/", func(client.File, client.Info) (int64, error) { return 0, nil }))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	return next
}

func TestAFollowedPrefixLosesAndRepeatsNothing(t *testing.T) {
	cluster, c := withOwnGateways(t)
	const logs, rounds = 300, 6 // More than have a stream.
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for round := range rounds {
			testcluster.Concurrently(t, 16, logs, func(i int) error {
				file := cluster.File(t, fmt.Sprint("logs/", i))
				_, first := file.AppendOnce(t.Context(), fmt.Append(nil, "log ", i))
				_, second := file.AppendOnce(t.Context(), fmt.Appendln(nil, " round", round))
				if first == nil && round%2 == 1 && i%3 == 0 {
					_, first = file.Once(t.Context(), "POST", "?rename="+file.Beside(fmt.Sprint(".", round)).Argument(), nil)
				}
				return errors.Join(first, second)
			})
			cluster.Role("gateway")[1+round%2].Restart(t)
		}
	})
	missing := map[string]bool{}
	for i := range logs * rounds {
		missing[fmt.Sprint("log ", i%logs, " round ", i/logs)] = true
	}
	next := followPrefix(t, c)
	for len(missing) > 0 {
		line, err, _ := next()
		if err != nil || !missing[line.Text] {
			t.Fatalf("followed %+v and %v, with %d lines to come", line, err, len(missing))
		}
		delete(missing, line.Text)
	}
	writing.Wait()
	cluster.File(t, "logs/last").Append([]byte("end\n"))
	if line, err, _ := next(); line.Text != "end" {
		t.Fatalf("followed %+v and %v at the end", line, err)
	}
}

func TestAFollowedPrefixSaysWhatBecomesOfItsFiles(t *testing.T) {
	cluster, c := withOwnGateways(t)
	next, file := followPrefix(t, c), cluster.File(t, "logs/a")
	want := func(text, trouble string) {
		t.Helper()
		line, err, _ := next()
		if _, ofFile := errors.AsType[*client.FileError](err); line.Text != text || ofFile != (trouble != "") || !strings.Contains(fmt.Sprint(err), trouble) {
			t.Fatalf("followed %+v and %v, want %q and %q", line, err, text, trouble)
		}
	}
	file.Append([]byte("one\r\nunfinished"))
	file.Post("?link=" + file.Beside("-link").Argument())
	want("one", "")
	file.Post("?truncate=0")
	file.Append([]byte("two\nlast"))
	want("unfinished", "")
	want("", "followed from its start")
	want("two", "")
	file.Beside(".gz").Put([]byte("\x1f\x8b\n"))
	want("", "compressed")
	file.Delete()
	file.Beside("-link").Append([]byte(" words"))
	file.Beside("-link").Append([]byte("\nrest"))
	want("last words", "")
	file.Beside("-link").Delete()
	want("rest", "")
	file.Beside("-plain.gz").Append([]byte("\ufeffmisnamed\n"))
	want("", "compressed")
	file.Beside("-plain.gz").Post("?rename=" + file.Argument())
	want("misnamed", "")
}
