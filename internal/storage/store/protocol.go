package store

import (
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/slab"
)

const (
	// MaxReadBytes bounds the ranges of one read together.
	MaxReadBytes = 16 << 20
	// MaxReadRanges bounds their number.
	MaxReadRanges = 1 << 16
	// MaxCopies bounds the copies that one Delete, Stat or List deals with.
	MaxCopies = 1 << 16

	// MaxSources bounds the sources of one Fetch.
	MaxSources = 16

	maxSmallBytes = 256 << 10
)

// A store's refusals.
var (
	ErrMissing = slab.ErrMissing
	ErrClosed  = slab.ErrClosed
	ErrDamaged = slab.ErrDamaged
	ErrFull    = slab.ErrFull
	ErrFailed  = slab.ErrFailed

	ErrOtherTimeline = errors.New("the order does not come from the metadata that the store has seen")
	ErrDisputed      = errors.New("a slab's copies contradict each other, so one is forged")
)

var refusalErrors = [...]error{
	Refusal_REFUSAL_MISSING: ErrMissing,
	Refusal_REFUSAL_CLOSED:  ErrClosed,
	Refusal_REFUSAL_DAMAGED: ErrDamaged,
	Refusal_REFUSAL_FULL:    ErrFull,
	Refusal_REFUSAL_FAILED:  ErrFailed,

	Refusal_REFUSAL_OTHER_TIMELINE: ErrOtherTimeline,
	Refusal_REFUSAL_DISPUTED:       ErrDisputed,
}

// Fetch and verify travel in bulk because that traffic class tells the server when the
// caller has given up.
var (
	appendRoute          = rpc.Route{Name: "store.Append"}
	readRoute            = rpc.Route{Name: "store.Read"}
	sealRoute            = rpc.Route{Name: "store.Seal"}
	deleteRoute          = rpc.Route{Name: "store.Delete"}
	statRoute            = rpc.Route{Name: "store.Stat"}
	inventoryDigestRoute = rpc.Route{Name: "store.Tally"}
	grantRoute           = rpc.Route{Name: "store.Grant"}
	progressRoute        = rpc.Route{Name: "store.Progress"}
	findRoute            = rpc.Route{Name: "store.Find"}
	reachRoute           = rpc.Route{Name: "store.Reach"}
	listRoute            = rpc.Route{Name: "store.List", Class: rpc.Bulk}
	verifyRoute          = rpc.Route{Name: "store.Verify", Class: rpc.Bulk}
	purgeRoute           = rpc.Route{Name: "store.Purge", Class: rpc.Bulk}
	fetchRoute           = rpc.Route{Name: "store.Fetch", Class: rpc.Bulk}

	seenRoute    = rpc.Route{Name: "store.Seen"}
	witnessRoute = rpc.Route{Name: "store.Witness"}
)

func routeForSize(route rpc.Route, bytes int64) rpc.Route {
	if bytes > maxSmallBytes {
		route.Class = rpc.Bulk
	}
	return route
}

// asRefusal turns an error into a refusal if it is one, and else passes it on.
func asRefusal(err error) (Refusal, error) {
	for refusal, known := range refusalErrors {
		if errors.Is(err, known) { // No error matches no refusal.
			return Refusal(refusal), nil
		}
	}
	return Refusal_REFUSAL_NONE, err
}

func (r Refusal) asError() error {
	if r < 0 || int(r) >= len(refusalErrors) {
		return fmt.Errorf("unknown refusal %d", r)
	}
	return refusalErrors[r]
}
