package main

import (
	"io"
	"maps"
	"net"
	"strings"
	"testing"
)

// startMachines serves all but the first few stores, which take a connection and never answer.
func startMachines(t *testing.T, silentStores int) (client *Machine, serving map[role][]*Machine) {
	hosts, listeners := map[role][]string{}, map[string]net.Listener{}
	for r, count := range map[role]int{metas: 3, stores: 5, gateways: 1} {
		for range count {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { listener.Close() })
			hosts[r], listeners[listener.Addr().String()] = append(hosts[r], listener.Addr().String()), listener
		}
	}
	serving, dir := map[role][]*Machine{}, t.TempDir()
	for r, addresses := range hosts {
		if r == stores {
			addresses = addresses[silentStores:]
		}
		for _, address := range addresses {
			m := newMachine(address, hosts)
			serving[r] = append(serving[r], m)
			go func() { _ = m.serve(listeners[address], dir) }() // The call below shows whether it serves.
			if err := newMachine("", hosts).send(address, Request{}); err != nil {
				t.Fatal(err)
			}
		}
	}
	return newMachine("", maps.Clone(hosts)), serving
}

func TestFirstQuorumsSyncEnoughCopiesAndOutlastASilentStore(t *testing.T) {
	client, serving := startMachines(t, 1)
	const writes = 20
	firstQuorums := shapesFor(client.hosts)[3].first
	for range writes {
		if err := client.carryOut(Request{Task{Rounds: [][]Quorum{{firstQuorums}}}, make([]byte, recordBytes)}); err != nil {
			t.Fatal(err)
		}
	}
	for r, least := range map[role]int64{metas: 2 * writes, stores: (3 + 3) * writes} {
		var syncs int64
		for _, m := range serving[r] {
			syncs += m.syncs.Load()
		}
		if syncs < least {
			t.Errorf("the %s synced %d times, want at least %d", r, syncs, least)
		}
	}
}

func TestEachShapeIsReportedOrTheCauseIsNamed(t *testing.T) {
	client, _ := startMachines(t, 0)
	var table strings.Builder
	if err := measure(&table, client, 0); err != nil || strings.Count(table.String(), "\n") != 1+len(shapesFor(client.hosts)) {
		t.Errorf("got %v, and:\n%s", err, table.String())
	}
	delete(client.hosts, gateways)
	if err := measure(io.Discard, client, 0); err == nil || !strings.Contains(err.Error(), "-gateways") {
		t.Errorf("without gateways: %v", err)
	}
}
