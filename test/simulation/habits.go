package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/base/sim"
)

// farOffset lies beyond what a gateway fetches ahead of a reader. With a hole
// before it, a few bytes there make a read as long as that of a large file.
const farOffset = 6 << 20

// habits are what the clients of one family like to do.
type habits struct {
	activity float64
	kinds    []kind
	verbs    []catalog.Verb
	// The chances that a write is far out, large, or sets an expiry.
	far, large, mortal float64
}

func drawHabits(world *sim.World) habits {
	h := habits{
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

func fileName(family, name int) string { return fmt.Sprintf("default/%d/%c", family, 'a'+name) }

func newOperation(of kind, family, name int) *operation {
	return &operation{kind: of, family: family, name: name, destination: name, request: files.Request{Name: fileName(family, name)}}
}

func (h habits) draw(world *sim.World, family int) *operation {
	random := world.Rand()
	o := newOperation(oneOf(world, h.kinds...), family, random.IntN(familyNames))
	if o.kind != kindChange {
		return o
	}
	r := &o.request
	if r.Verb = oneOf(world, h.verbs...); world.Chance(0.95) {
		r.IdempotencyKey = strconv.FormatUint(random.Uint64(), 36)
	}
	switch r.Verb {
	case catalog.Verb_VERB_APPEND, catalog.Verb_VERB_PUT:
		o.data, r.Expiry = h.drawData(world), h.drawExpiry(world)
		if world.Chance(0.1) {
			r.Conditions = oneOf(world, &catalog.Conditions{NoneMatch: []string{"*"}}, &catalog.Conditions{Match: []string{"*"}})
		}
	case catalog.Verb_VERB_OVERWRITE:
		o.data, r.Offset = h.drawData(world), h.drawOffset(world)
	case catalog.Verb_VERB_TRUNCATE:
		r.Offset = h.drawOffset(world)
	case catalog.Verb_VERB_SET_EXPIRY:
		r.Expiry = h.drawExpiry(world)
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

func (h habits) drawOffset(world *sim.World) int64 {
	if world.Chance(h.far) {
		return farOffset + world.Rand().Int64N(2000)
	}
	return world.Rand().Int64N(2000)
}

func (h habits) drawData(world *sim.World) []byte {
	length := 1 + world.Rand().IntN(600)
	if world.Chance(h.large) {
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

func (h habits) drawExpiry(world *sim.World) *entry.Expiry {
	if !world.Chance(h.mortal) {
		return nil
	}
	life := world.Between(time.Second, oneOf(world, 5*time.Second, 90*time.Second, time.Hour))
	return oneOf(world,
		&entry.Expiry{Ttl: int64(life)},
		&entry.Expiry{Ttl: int64(life), Anchor: entry.Anchor_ANCHOR_MODIFIED},
		&entry.Expiry{At: sim.Epoch().Add(world.Elapsed() + life).UnixNano()})
}
