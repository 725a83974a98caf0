//go:build linux

package main

import (
	"bytes"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestAPathKeepsTheOrderAndIsNeverQuickerThanItsDelay(t *testing.T) {
	text := strings.Repeat("0123456789", 50)
	var arrived bytes.Buffer
	var count counter
	began := time.Now()
	if err := (path{trip: 40 * time.Millisecond, jitter: 4 * time.Millisecond}).carry(&arrived, iotest.OneByteReader(strings.NewReader(text)), &count); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); arrived.String() != text || took < 20*time.Millisecond || count.writes.Load() != 500 {
		t.Errorf("after %v and %d writes, %q arrived", took, count.writes.Load(), arrived.String())
	}
}

func TestTheCountsAreOfTheLoadAndFollowTheLeader(t *testing.T) {
	gateway, store := node{Name: "g", Role: "gateway"}, node{Name: "s", Role: "store"}
	one, other := node{Name: "m1", Role: "meta"}, node{Name: "m2", Role: "meta"}
	loaded := func(leader, follower node) second {
		return second{{gateway, store}: {100, 9000}, {leader, store}: {40, 5000}, {follower, leader}: {30, 1000}}
	}
	var out strings.Builder
	if err := printTraffic(&out, []second{{{one, store}: {1, 1}}, loaded(one, other), loaded(other, one), {}}); err != nil {
		t.Fatal(err)
	}
	table := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"in 2 s of load", "all 170 15", "leader to store 40 5", "meta to leader 30 1"} {
		if !strings.Contains(table, want) {
			t.Errorf("no %q in\n%s", want, out.String())
		}
	}
}
