package roster_test

import (
	"errors"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/roster"
)

const present, next = protocol.Version, protocol.Version + 1

func speaking(r *roster.Roster, name string, newest uint32) *roster.Roster {
	account := r.Node(name).CloneVT()
	account.NewestVersion, account.Down = newest, false
	return r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: account}, FoundingVersion: newest, LeastVersion: present})
}

func raise(r *roster.Roster) *roster.Roster {
	return r.Apply(&roster.Command{Kind: &roster.Command_RaiseVersion{RaiseVersion: next}})
}

// replaced is a cluster of the present version, all of whose nodes have the next program.
func replaced() *roster.Roster {
	r := speaking(founded(3, "abc", "abc"), "meta-1", present)
	for _, n := range r.Nodes {
		r = speaking(r, n.Name, next)
	}
	return r
}

func TestTheVersionRisesOnlyWhenAskedAndEveryNodeSpeaksIt(t *testing.T) {
	ready := replaced()
	down := ready.Node("store-2").CloneVT()
	down.Down = true
	for cause, r := range map[string]*roster.Roster{
		"replace the program of store-2": speaking(ready, "store-2", present),
		"nothing is heard of store-2":    beat(ready, down),
		"nothing is heard of gateway-1":  speaking(founded(3, "abc", "abc"), "meta-1", present),
	} {
		if err := r.CheckRaise(next); !errors.Is(err, roster.ErrRefused) || !strings.Contains(err.Error(), cause) || raise(r).Allows(next) {
			t.Errorf("want %q, got %v and version %d", cause, err, raise(r).ClusterVersion)
		}
	}
	if ready.ClusterVersion != present || raise(ready).ClusterVersion != next {
		t.Errorf("the version went from %d to %d", ready.ClusterVersion, raise(ready).ClusterVersion)
	}
}

func TestAnOldNodeThatJoinsEitherStopsTheRaiseOrIsKeptOut(t *testing.T) {
	old := &roster.Node{Id: 99, Name: "store-9", Role: "store", NewestVersion: present}
	if r := raise(beat(replaced(), old)); r.Allows(next) || r.Node(old.Name) == nil {
		t.Errorf("it came first, and the roster is %v", r)
	}
	raised := raise(replaced())
	if r := beat(raised, old); !r.Allows(next) || r.Node(old.Name) != nil {
		t.Errorf("it came second, and the roster is %v", r)
	}
	if r := speaking(raised, "store-1", present); r != raised {
		t.Errorf("a node was put back too late, and the roster is %v", r)
	}
}

func TestAClusterBeginsAtItsFirstLeadersNewestVersion(t *testing.T) {
	if r := speaking(founded(3, "abc", "abc"), "meta-1", next); r.ClusterVersion != next {
		t.Errorf("it has version %d", r.ClusterVersion)
	}
}
