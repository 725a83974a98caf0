package httpapi

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// staysBehind has the fields of a file's record that no copy gets, by the reason. Any other must be in carriedEntries.
var staysBehind = map[string]string{
	"of this cluster's ids and versions": `Entry.id Entry.version Entry.content_version Entry.rewrite_version Entry.cut_version Entry.sized_etag
		Entry.before_appends Entry.copy_of Link.generation Link.origin Link.frozen_by Link.stands_for`,
	"of the bytes and their places": `Entry.layout Entry.size Entry.extents Entry.progress Entry.last_page Entry.last_page_from Entry.permanent_holds
		Entry.assembled Entry.edit_source Entry.edit_source_file Entry.horizon`,
	"of the shard's queues": "Entry.expiry_check Entry.transition_check Entry.noted_since",
	"of the order of requests": `Entry.writes Entry.adjustments Entry.expiry_changes Entry.tier_changes Entry.replaced_expiry_changes
		Entry.conditional_tier_changes`,
	"of this cluster's changes of rules": "Entry.followed_change Entry.former_names",
	"no copy has the trash":              "Entry.trashed",
	"last_named_at has the latest":       "Link.named_at",
	"only a change has it":               "Attributes.keeps_fields",
}

func carriedEntries() []*entry.Entry {
	fields := []*entry.Field{{Name: "name", Value: "value"}}
	return []*entry.Entry{{
		CreatedAt: 1, ModifiedAt: 2, LastNamedAt: 3, TierSetAt: 4, CreatedDoubt: 5, ModifiedDoubt: 6, Tier: entry.Tier_TIER_COLD, Retention: 10,
		Expiry:       &entry.Expiry{Ttl: 7, Anchor: entry.Anchor_ANCHOR_MODIFIED, LeastLife: 8},
		ExpirySource: entry.ExpirySource_EXPIRY_SOURCE_RULES, RuledAs: "own/a", SlidesAs: "own/b", Ingested: true, TrashAs: "own/c", TrashAsOf: 3, TrashAsGuest: true,
		Links: []*entry.Link{{Name: "other/d", Guest: true, Ruling: true}}, RulingPresumed: true,
		Attributes: &entry.Attributes{
			Fields: fields, Tag: "tag", Sums: fields, Parts: []*entry.PartRun{{Count: 2, Length: 5}},
			ObjectTags: &entry.ObjectTags{Items: fields}, Md5: []byte("sixteen of these"),
		},
	}, {
		CreatedAt: 1, ModifiedAt: 2, Expiry: &entry.Expiry{At: 9}, ExpirySource: entry.ExpirySource_EXPIRY_SOURCE_REQUEST, Links: []*entry.Link{{Name: "own/a"}},
	}, {
		CreatedAt: 1, ModifiedAt: 2, Expiry: &entry.Expiry{At: 9}, ExpirySource: entry.ExpirySource_EXPIRY_SOURCE_REQUEST,
		Links: []*entry.Link{{Name: "other/a", Guest: true}}, TrashAs: entry.UnknownName, TrashAsOf: 3,
	}}
}

func TestEachFieldOfAnEntryIsCarriedOrHasAReasonToStay(t *testing.T) {
	carried := map[string]bool{}
	var visit func(protoreflect.Message)
	visit = func(m protoreflect.Message) {
		for i := range m.Descriptor().Fields().Len() {
			field := m.Descriptor().Fields().Get(i)
			name := strings.TrimPrefix(string(field.FullName()), "quarry.entry.")
			switch carried[name] = carried[name] || m.Has(field); {
			case !m.Has(field) || field.Message() == nil:
			case field.IsList():
				visit(m.Get(field).List().Get(0).Message())
			default:
				visit(m.Get(field).Message())
			}
		}
	}
	for _, e := range carriedEntries() {
		visit(e.ProtoReflect())
	}
	var staying []string
	for _, names := range staysBehind {
		staying = append(staying, strings.Fields(names)...)
	}
	for name, isCarried := range carried {
		if isCarried == slices.Contains(staying, name) {
			t.Errorf("%s must be either in carriedEntries, or in staysBehind", name)
		}
	}
}

func TestAnImportOfAnExportGivesTheSameEntry(t *testing.T) {
	rules := &entry.RuleSet{
		Revision: 3, Rules: []*entry.Rule{{Bucket: "own", Expiry: &entry.Expiry{Ttl: 1}}},
		Settings: []*entry.BucketSettings{{Bucket: "own", TrashSeconds: new(uint32(1)), TrashSince: 2}},
	}
	if past := (&entry.Entry{TrashAs: "own/c", TrashAsOf: 1}).Past(rules); past.TrashAs != "" {
		t.Error("a copy would go to the trash of a later bucket of that name")
	}
	for _, e := range carriedEntries() {
		name := e.Links[0].Name
		d := &entry.Description{Names: []string{name}, Past: e.Past(rules), Expiry: e.Expiry, Tier: e.Tier, Attributes: e.Attributes}
		if e.Links[0].Guest {
			d.Names, d.GuestNames = nil, d.Names
		}
		line, _ := json.Marshal(client.Import{Size: 10, Description: exportedDescription(d)})
		file, err := decodeImport(line)
		if err != nil {
			t.Fatal(err)
		}
		put, err := importRequest(file)
		if err != nil {
			t.Fatal(err)
		}
		got := &entry.Entry{Links: []*entry.Link{{Name: name}}, Tier: put.Tier, Attributes: put.Attributes}
		got.SetExpiry(put.Expiry, entry.ExpirySource_EXPIRY_SOURCE_REQUEST)
		if got.Restore(put.Past, name, rules, 100, protocol.Version); got.Attributes.SizeVT() == 0 {
			got.Attributes = nil
		}
		if !got.EqualVT(e) {
			t.Errorf("got  %v\nwant %v", got, e)
		}
	}
}
