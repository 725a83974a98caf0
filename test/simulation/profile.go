package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// farOffset lies beyond what a gateway fetches ahead of a reader. With a hole
// before it, a few bytes there make a read as long as that of a large file.
const farOffset = 6 << 20

// profile are what the clients of one family like to do.
type profile struct {
	activity float64
	kinds    []kind
	verbs    []catalog.Verb
	// The chances that a write is far out, large, or sets an expiry.
	far, large, mortal float64
}

func drawProfile(world *sim.World) profile {
	h := profile{
		activity: oneOf(world, 0.15, 0.3, 0.5),
		kinds:    []kind{kindChange, kindChange, kindChange, kindChange, kindChange, kindRead, kindRead, kindRead, kindLayout},
		verbs:    slices.Repeat([]catalog.Verb{catalog.Verb_VERB_APPEND}, 4),
		far:      oneOf(world, 0, 0, 0.5), large: oneOf(world, 0, 0, 0, 0, 0.01), mortal: oneOf(world, 0, 0.3, 0.9),
	}
	for range oneOf(world, 0, 1, 3) {
		h.kinds = append(h.kinds, kindRepack)
	}
	for verb := catalog.Verb_VERB_APPEND; verb <= catalog.Verb_VERB_RENAME; verb++ {
		for range oneOf(world, 0, 1, 1, 3) {
			h.verbs = append(h.verbs, verb)
		}
	}
	return h
}

func fileName(family, name int) string {
	if family == ruledFamily {
		return fmt.Sprintf("%s/%c", ruledBucket, 'a'+name)
	}
	return fmt.Sprintf("default/%d/%c", family, 'a'+name)
}

func newOperation(of kind, family, name int) *operation {
	return &operation{kind: of, family: family, name: name, destination: name, request: files.Request{Name: fileName(family, name)}}
}

func (p profile) draw(world *sim.World, family int) *operation {
	random := world.Rand()
	o := newOperation(oneOf(world, p.kinds...), family, random.IntN(familyNames))
	if o.kind != kindChange {
		return o
	}
	r := &o.request
	if r.Verb = oneOf(world, p.verbs...); world.Chance(0.95) {
		r.IdempotencyKey = strconv.FormatUint(random.Uint64(), 36)
	}
	switch r.Verb {
	case catalog.Verb_VERB_APPEND, catalog.Verb_VERB_PUT:
		o.data, r.Expiry = p.drawData(world), p.drawExpiry(world)
		if world.Chance(0.1) {
			r.Conditions = oneOf(world, &catalog.Conditions{NoneMatch: []string{"*"}}, &catalog.Conditions{Match: []string{"*"}})
		}
	case catalog.Verb_VERB_OVERWRITE:
		o.data, r.Offset = p.drawData(world), p.drawOffset(world)
	case catalog.Verb_VERB_TRUNCATE:
		r.Offset = p.drawOffset(world)
	case catalog.Verb_VERB_SET_EXPIRY:
		r.Expiry = p.drawExpiry(world)
	case catalog.Verb_VERB_SET_TIER:
		r.Tier = oneOf(world, entry.Tier_TIER_HOT, entry.Tier_TIER_COLD)
	case catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		o.destination = (o.name + 1 + random.IntN(familyNames-1)) % familyNames
		r.Destination = fileName(family, o.destination)
		if r.Verb == catalog.Verb_VERB_RENAME && world.Chance(0.2) {
			r.DestinationConditions = &catalog.Conditions{NoneMatch: []string{"*"}}
		}
	case catalog.Verb_VERB_DELETE:
	}
	return o
}

func (p profile) drawOffset(world *sim.World) int64 {
	if world.Chance(p.far) {
		return farOffset + world.Rand().Int64N(2000)
	}
	return world.Rand().Int64N(2000)
}

func (p profile) drawData(world *sim.World) []byte {
	length := 1 + world.Rand().IntN(600)
	if world.Chance(p.large) {
		length += oneOf(world, 100<<10, 100<<10, 1<<20) // A medium write, or an upload.
	}
	data := make([]byte, 0, length+8)
	for len(data) < length {
		data = binary.LittleEndian.AppendUint64(data, world.Rand().Uint64())
	}
	// Most writes compress: about twice, or many times.
	if kind := data[0] % 4; kind > 0 && length > 16 {
		for i := 8; i < length; i++ {
			data[i] = 'a' + data[i]%16
			if kind == 1 && i%64 >= 4 && i >= 64 {
				data[i] = data[i-64]
			}
		}
	}
	return data[:length]
}

func (p profile) drawExpiry(world *sim.World) *entry.Expiry {
	if !world.Chance(p.mortal) {
		return nil
	}
	life := world.Between(time.Second, oneOf(world, 5*time.Second, 90*time.Second, time.Hour))
	return oneOf(world,
		&entry.Expiry{Ttl: int64(life)},
		&entry.Expiry{Ttl: int64(life), Anchor: entry.Anchor_ANCHOR_MODIFIED},
		&entry.Expiry{At: sim.Epoch().Add(world.Elapsed() + life).UnixNano()})
}
