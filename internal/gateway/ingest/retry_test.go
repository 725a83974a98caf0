package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/ingest"
	"fernhill.example/quarry/test/rig"
)

// send has a request arrive in some hour of a day.
func send(c *rig.Cluster, protocol *ingest.Protocol, hour int, idempotencyKey, body string) error {
	_, err := ingest.Store(context.Background(), c.Files, &ingest.Request{
		Protocol: protocol, Bucket: "default", IdempotencyKey: idempotencyKey, Arrival: time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC),
		Body: strings.NewReader(body), Length: -1, Verify: func() error { return nil }, Reserve: func(int64) error { return nil },
		NameWrites: func(int, func(int) string) {},
	})
	return err
}

func setTemplate(c *rig.Cluster, template string) {
	c.Must(c.Buckets.Put(context.Background(), buckets.Call{Bucket: "default", Settings: &entry.BucketSettings{IngestKey: &template}}, nil))
}

func wantContent(c *rig.Cluster, key, want string) {
	c.Must(c.Append("default/"+key, []byte("end"))) // So a file that is missing reads as empty.
	got := string(c.Read("default/" + key))
	c.Check(got == want+"end", "%s has %.200q, want %.200q", key, got, want)
}

func TestARetryIsRoutedLikeTheFirstAttempt(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		setTemplate(c, "{service}-{hour}")
		for hour := range 3 {
			c.Must(send(c, ingest.Lines, hour, "k", "a line"))
			c.Must(send(c, ingest.Bulk("bulk", ""), hour, "k", "{\"index\":{}}\n{}"))
			if hour == 1 {
				setTemplate(c, "other")
			}
		}
		err := send(c, ingest.Lines, 0, "k", `{"service":"new"}`)
		c.Check(errors.Is(err, files.ErrKeyReused), "another body got %v", err)
		wantContent(c, "unknown-00", "a line\n")
		wantContent(c, "bulk-00", `{"_index":"bulk","@timestamp":"2030-01-01T00:00:00Z"}`+"\n")
		for _, key := range []string{"unknown-01", "bulk-01", "new-00", "other"} {
			wantContent(c, key, "")
		}
	})
}

// One shard of two is down for most of ten minutes, and the answer to the first attempt that succeeds is lost.
func TestRetriesCompleteWhatWasStoredInPart(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		const requests, services = 8, 8
		setTemplate(c, "{request}/{service}-{hour}")
		line := func(request, service int) string {
			return fmt.Sprintf(`{"request":%d,"service":%d}`+"\n", request, service)
		}
		attempt := func(request, hour int) error {
			body := ""
			for service := range services {
				body += line(request, service)
			}
			return send(c, ingest.Lines, hour, fmt.Sprint(request), body)
		}
		c.CutPower("meta-3")
		c.Until("a shard to be down", time.Minute, func() bool { return c.Meta.IsDown(2) })
		var begun []int
		for request := range requests {
			err := attempt(request, 0)
			c.Check(err != nil, "request %d succeeded without a shard", request)
			if _, isPart := errors.AsType[*ingest.IncompleteError](err); isPart {
				begun = append(begun, request)
			}
		}
		c.Check(len(begun) > 0, "no request was stored in part")
		c.Sleep(6 * time.Minute)
		c.Start("meta-3")
		c.Until("the shard to be back", time.Minute, func() bool { return c.Healthy() && !c.Meta.IsDown(2) })
		for _, request := range begun {
			c.Must(attempt(request, 1))
			c.Must(attempt(request, 2))
			for service := range services {
				wantContent(c, fmt.Sprintf("%d/%d-00", request, service), line(request, service))
				wantContent(c, fmt.Sprintf("%d/%d-01", request, service), "")
			}
		}
	})
}

// Each attempt's bytes are on the stores before it knows whether it is the first. With slow commits, they wait there for that.
func TestOfAttemptsAtOnceOnlyOneRoutingIsStored(t *testing.T) {
	for _, commitDelay := range []time.Duration{0, 50 * time.Millisecond} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			const requests, attempts = 40, 3
			setTemplate(c, "{hour}")
			c.CommitDelay = commitDelay
			task.Each(c.Runtime, requests*attempts, 30, func(i int) {
				c.Must(send(c, ingest.Lines, (i+i/attempts)%attempts, fmt.Sprint(i/attempts), fmt.Sprintf("line %d.", i/attempts)))
			})
			var all string
			for hour := range attempts {
				c.Must(c.Append(fmt.Sprint("default/0", hour), nil))
				all += string(c.Read(fmt.Sprint("default/0", hour)))
			}
			for i := range requests {
				c.Check(strings.Count(all, fmt.Sprintf("line %d.", i)) == 1, "line %d is not there once: %q", i, all)
			}
		})
	}
}

func TestEqualBodiesAreNewLinesUnlessTheirTimesRuleOutChance(t *testing.T) {
	forms := map[*ingest.Protocol]struct{ body, record string }{
		ingest.OTLP: {`{"resourceLogs":[{"scopeLogs":[{"logRecords":[%s]}]}]}`, `{"timeUnixNano":"1893492000%09d"}`},
		ingest.Loki: {`{"streams":[{"values":[%s]}]}`, `["1893492000%09d","row skipped"]`},
	}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for _, clock := range []struct {
			name        string
			nanoseconds []int
			copies      int
		}{
			{"one-millisecond", []int{123e6}, 2},
			{"milliseconds", []int{123e6, 124e6}, 2},
			{"one-fine-time", []int{123456789}, 2},
			{"one-tick", []int{123456700, 123456700}, 2},
			{"milliseconds-from-a-fine-start", []int{123456789, 125456789}, 2},
			{"rounded-floats", []int{123000064, 123999936}, 2},
			{"counted-up", []int{1, 2, 3}, 2},
			{"counted-far-up", []int{999, 1000, 1001, 1002}, 2},
			{"counted-up-from-a-fine-start", []int{123456789, 123456790, 123456791}, 2},
			{"one-near-a-millisecond", []int{123000617, 456504711}, 1},
			{"counted-across-a-half", []int{123499999, 123500000, 123500001}, 2},
			{"microseconds", []int{123456000, 123457000}, 1},
			{"nanoseconds", []int{123e6, 123456789, 123456801}, 1},
		} {
			for _, protocol := range []*ingest.Protocol{ingest.OTLP, ingest.Loki} {
				key, records := protocol.Name+"-"+clock.name, []string{}
				for _, nanoseconds := range clock.nanoseconds {
					records = append(records, fmt.Sprintf(forms[protocol].record, nanoseconds))
				}
				setTemplate(c, key)
				for range 2 {
					c.Must(send(c, protocol, 0, "", fmt.Sprintf(forms[protocol].body, strings.Join(records, ","))))
				}
				lines := strings.Count(string(c.Read("default/"+key)), "\n")
				c.Check(lines == clock.copies*len(records), "%s has %d lines, want %d", key, lines, clock.copies*len(records))
			}
		}
	})
}
