// Floor measures the least that a replicated, synced write can take on some machines. It passes a record along
// the way of an append and syncs it, and does nothing else. Run it beside a load, so that both meet the same hosts.
//
//	floor -metas A:9000,B:9000,… -stores C:9000,… -serve A:9000 -dir /data    on each meta node, store and gateway
//	floor -metas … -stores … -gateways G:9000,… -for 30s                      on a client
//
// The first meta node leads. Nothing is authenticated, so use it only on a private network.
package main

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

func main() {
	hosts := map[role][]string{}
	for _, r := range []role{metas, stores, gateways} {
		flag.Func(string(r), "their addresses, with commas", func(list string) error {
			hosts[r] = strings.Split(list, ",")
			return nil
		})
	}
	self := flag.String("serve", "", "answer as this address of the lists")
	dir := flag.String("dir", ".", "a folder on the disk that is to be synced")
	duration := flag.Duration("for", 30*time.Second, "how long to measure")
	flag.Parse()
	if err := run(newMachine(*self, hosts), *dir, *duration); err != nil {
		fmt.Fprintln(os.Stderr, "floor:", err)
		os.Exit(1)
	}
}

func run(m *Machine, dir string, duration time.Duration) error {
	if len(m.hosts[metas]) == 0 || len(m.hosts[stores]) == 0 {
		return errors.New("want -metas and -stores")
	}
	if m.self == "" {
		return measure(os.Stdout, m, duration)
	}
	_, port, err := net.SplitHostPort(m.self)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	return m.serve(listener, dir)
}
