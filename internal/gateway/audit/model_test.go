package audit_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var trailBuckets = []string{"one", "two"}

// model takes one request at a time. Each has an operation of its own, by which its lines are found.
type model struct {
	*rig.Cluster
	random *rand.Rand
	doors  []door

	exists map[string]bool
	// bucket is the trail's, and blocked says that no gateway can store a byte.
	bucket  string
	blocked bool
	// wanted has "bucket operation status" for each line that the trail must have in the end. It may have no others.
	wanted map[string]bool
}

func (m *model) want(bucket, operation string, statuses ...int) {
	for _, status := range statuses {
		if bucket != "" {
			m.wanted[fmt.Sprint(bucket, " ", operation, " ", status)] = true
		}
	}
}

func (m *model) someDoor() door { return m.doors[m.random.IntN(len(m.doors))] }

// state tells each version of a name's file from all others.
func (m *model) state(name string) string {
	info, err := m.Files.Stat(background, name)
	m.Check(m.exists[name] == (err == nil), "%s: %v", name, err)
	return fmt.Sprint(info.GetFile(), " ", info.GetVersion())
}

func (m *model) change(operation string) {
	names := m.random.Perm(5)
	r := files.Request{Verb: catalog.Verb(m.random.IntN(int(catalog.Verb_VERB_RENAME) + 1)), Name: fmt.Sprint("default/", names[0])}
	other, body, found := fmt.Sprint("default/", names[1]), "bytes", m.exists[r.Name]
	possible, recorded := found, true
	switch r.Verb {
	case catalog.Verb_VERB_APPEND:
		possible, recorded = true, false
	case catalog.Verb_VERB_PUT:
		possible, recorded = true, found
	case catalog.Verb_VERB_SET_TIER:
		recorded = false
	case catalog.Verb_VERB_SET_EXPIRY:
		r.Expiry = &entry.Expiry{Ttl: int64(1000 * time.Hour)}
	case catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		if r.Destination = other; r.Verb == catalog.Verb_VERB_LINK && m.exists[other] {
			r.Verb = catalog.Verb_VERB_RENAME
		}
	}
	if m.blocked {
		body = ""
	}
	d, before := m.someDoor(), m.state(r.Name)+m.state(other)
	err := within(m.Cluster, d, func() error { return d.change(operation, r, body) })
	switch recorded = recorded && m.bucket != ""; {
	case !possible:
		m.Check(errors.Is(err, files.ErrNotFound), "%s, %v of a missing file: %v", operation, r.Verb, err)
	case recorded && m.blocked:
		m.Check(errors.Is(err, meta.ErrUnavailable) && strings.Contains(err.Error(), "audit --off") && before == m.state(r.Name)+m.state(other), "%s, %v without a line: %v", operation, r.Verb, err)
		m.want(m.bucket, operation, audit.Begun, http.StatusConflict)
	default:
		m.Check(err == nil, "%s, %v: %v", operation, r.Verb, err)
		m.exists[r.Name] = r.Verb != catalog.Verb_VERB_DELETE && r.Verb != catalog.Verb_VERB_RENAME
		m.exists[other] = m.exists[other] || r.Destination != ""
		if recorded {
			lines := linesOf(m.Cluster, m.bucket, operation)
			m.Check(len(lines) > 0 && lines[0].Name == r.Name && lines[0].Destination == r.Destination, "%s, %v has the lines %v", operation, r.Verb, lines)
			m.want(m.bucket, operation, audit.Begun, http.StatusOK)
		}
	}
}

func (m *model) administer(operation string) {
	d := m.someDoor()
	err := within(m.Cluster, d, func() error { return d.putBucket(operation, operation) })
	refused := m.blocked && m.bucket != ""
	m.Check((err != nil) == refused && (m.Buckets.Find(background, operation) != nil) == refused, "%s: %v", operation, err)
	m.want(m.bucket, operation, audit.Begun, map[bool]int{false: http.StatusOK, true: http.StatusConflict}[refused])
}

func (m *model) moveTrail(operation string) {
	d, bucket := m.someDoor(), append(trailBuckets, "")[m.random.IntN(len(trailBuckets)+1)]
	m.Must(within(m.Cluster, d, func() error { return d.setAudit(operation, bucket) }))
	m.want(m.bucket, operation, audit.Begun, http.StatusOK)
	m.want(bucket, operation, http.StatusOK)
	m.bucket = bucket
}

func (m *model) lines() []string {
	found := map[string]bool{}
	for _, bucket := range trailBuckets {
		for _, line := range readTrail(m.Cluster, bucket) {
			found[fmt.Sprint(bucket, " ", line.Operation, " ", line.Status)] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

func TestTheTrailHasTheLinesOfItsModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) { playModel(c, seed) })
		})
	}
}

func playModel(c *rig.Cluster, seed uint64) {
	c.AddGateway("gateway-2")
	m := &model{Cluster: c, random: rand.New(rand.NewPCG(seed, 0)), exists: map[string]bool{}, wanted: map[string]bool{}}
	m.doors = []door{newDoor(c.Gateway), newDoor(c.OtherGateway("gateway-2"))}
	for _, bucket := range trailBuckets {
		c.Must(m.doors[0].putBucket("before", bucket))
	}
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
		if _, stores := message.(*store.AppendRequest); stores && m.blocked {
			return errors.New("the test lets no byte through")
		}
		return nil
	}
	for i := range 200 {
		switch operation, draw := fmt.Sprint("request-", i), m.random.IntN(100); {
		case draw < 3 || draw < 20 && m.blocked:
			m.blocked = !m.blocked
			c.Sleep(20 * time.Second)
		case draw < 20:
			m.administer(operation)
		case draw < 32:
			m.moveTrail(operation)
		default:
			m.change(operation)
		}
	}
	m.blocked = false
	c.Sleep(time.Minute)
	wanted := slices.Sorted(maps.Keys(m.wanted))
	c.Check(slices.Equal(m.lines(), wanted), "the trail has\n%q, and the model\n%q", m.lines(), wanted)
	for _, name := range slices.Concat(trailFiles(c, "one"), trailFiles(c, "two")) {
		verdict, err := m.doors[0].trail.Verify(background, name)
		c.Check(err == nil && verdict.Lines > 0 && verdict.Unsealed == 0, "%s: %+v, %v", name, verdict, err)
	}
}
