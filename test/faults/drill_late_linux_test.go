package faults

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// A -freeze of 16m showed a bug that one of 14 s did not (journal/fault-runs.md, "The drills"). The default is
// short because each drill waits that long. Use 16m after a change to receipts or late requests.
var freeze = flag.Duration("freeze", outage, "how long a gateway stays paused behind the requests that it holds; 16m outlasts their receipts")

func TestAbandonedAttemptsWithKeysUndoNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		d.pauseGateway(func(paused string) { d.load.Abandon(t.Context(), paused) })
	}, "late attempts")
}

func TestAbandonedAttemptsWithoutKeysUndoNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		d.pauseGateway(func(paused string) { d.load.AbandonKeyless(t.Context(), paused) })
	}, "late attempts")
}

func TestAbandonedCommandsUndoNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{Stores: 5})
	d.run(func() {
		d.pauseGateway(func(string) {
			var commands sync.WaitGroup
			for range 10 { // Each tries the paused gateway first with a chance of a half.
				commands.Go(func() { d.command(d.cluster.Dir, "repack paused", true, "repack", "pause") })
				commands.Go(func() { d.command(d.cluster.Dir, "store-5 drains", true, "node", "drain", "store-5", "--no-wait") })
			}
			commands.Wait()
			sound := d.describeWithout(d.cluster.Gateways[0])
			d.command(sound, "repack paused", false, "repack", "resume")
			d.command(sound, "store-5 drains", false, "node", "undrain", "store-5")
		})
		for range 3 {
			d.look("repack paused", func() any { return d.cluster.Status(t).Repack.Paused })
			d.look("store-5 drains", func() any { return d.cluster.Status(t).Node("store-5").Draining })
			time.Sleep(time.Second)
		}
	}, "commands hold")
}

// pauseGateway keeps the first gateway paused for a while longer than the call, and then lets it work off what it holds.
func (d *drill) pauseGateway(meanwhile func(url string)) {
	gateway := d.cluster.Role("gateway")[0]
	d.strike(&history.Fault{Kind: "a paused gateway that holds requests"}, func() {
		gateway.Pause(d.t)
		meanwhile(d.cluster.Gateways[0])
		time.Sleep(*freeze)
		gateway.Resume(d.t)
		time.Sleep(outage)
	})
}

// describeWithout returns the path of a cluster.json that lacks one gateway.
func (d *drill) describeWithout(gateway string) string {
	fields, path := readFields(d.t, filepath.Join(d.cluster.Dir, "cluster.json")), filepath.Join(d.t.TempDir(), "cluster.json")
	fields["gateways"], _ = json.Marshal(slices.DeleteFunc(slices.Clone(d.cluster.Gateways), func(url string) bool { return url == gateway }))
	writeFields(d.t, path, fields)
	return path
}

// command runs the program to bring a subject into a state, and records whether it confirmed that.
func (d *drill) command(cluster, subject string, state any, arguments ...string) {
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	defer cancel()
	call := history.Call{Subject: subject, Verb: history.Command, State: fmt.Sprint(state), Call: d.recorder.Now(), Status: http.StatusOK}
	arguments = append([]string{"--cluster", cluster, "--retry-for", "2m"}, arguments...)
	if output, err := exec.CommandContext(ctx, testcluster.Binary(d.t), arguments...).CombinedOutput(); err != nil {
		d.t.Logf("quarry %v: %v\n%s", arguments, err, output)
		call.Status = 0
	}
	call.Return = d.recorder.Now()
	d.recorder.Record(history.Event{Call: &call})
}

// look records the state of a subject, unless that is nil: the cluster did not say.
func (d *drill) look(subject string, find func() (state any)) {
	call := history.Call{Subject: subject, Verb: history.Look, Call: d.recorder.Now()}
	if state := find(); state != nil {
		call.State, call.Status = fmt.Sprint(state), http.StatusOK
	}
	call.Return = d.recorder.Now()
	d.recorder.Record(history.Event{Call: &call})
}
