package catalog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// TestScripts plays the races in testdata. Each line is "verb subject option=value
// ... => expected", and a line without an arrow must end with "done".
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("no scripts")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := &script{harness: newHarness(time.Minute).withTwins(t, 1), slabs: map[string]*Slab{}, swaps: map[string]*Swap{}, marks: map[string]uint64{}}
			for line := range strings.Lines(prelude + string(text)) {
				step, want, _ := strings.Cut(line, "=>")
				words := strings.Fields(step)
				if len(words) == 0 || words[0] == "#" {
					continue
				}
				if got := s.play(words[0], words[1], parseOptions(words[2:])); got != cmp.Or(strings.TrimSpace(want), "done") {
					t.Fatalf("%s\ngot: %s", strings.TrimSpace(line), got)
				}
			}
			s.compareTwins()
		})
	}
}

// Every script starts with gateway 1 writing "stage", and repacker 2 writing "pack".
const prelude = `
renew 1 ticket=0
renew 2 ticket=0
slab stage writer=1 serial=0 kind=staging
slab pack writer=2 serial=0 kind=pack
`

type script struct {
	*harness
	slabs map[string]*Slab
	swaps map[string]*Swap
	// marks are log indexes by name.
	marks map[string]uint64
}

type options map[string]string

func parseOptions(words []string) options {
	parsed := options{}
	for _, word := range words {
		name, value, _ := strings.Cut(word, "=")
		parsed[name] = value
	}
	return parsed
}

func (o options) number(name string) uint64 { return parseNumber(o[name]) }

func parseNumber(text string) uint64 {
	value, _ := strconv.ParseUint(text, 10, 64)
	return value
}

func (o options) expiry() *entry.Expiry {
	ttl, err := time.ParseDuration(o["ttl"])
	if err != nil {
		return nil
	}
	return &entry.Expiry{Ttl: int64(ttl), Anchor: entry.Anchor(entry.Anchor_value["ANCHOR_"+strings.ToUpper(o["anchor"])])}
}

func outcome(result *Result) string {
	text := strings.ToLower(strings.TrimPrefix(result.GetOutcome().String(), "OUTCOME_"))
	if result.GetOutcome() == Outcome_OUTCOME_INPUTS_CHANGED {
		text += " " + entry.Input(result.ChangedInput).String()
	}
	return text
}

func (s *script) play(verb, subject string, o options) string {
	if number, ok := Verb_value["VERB_"+strings.ToUpper(verb)]; ok {
		return s.playChange(Verb(number), subject, o)
	}
	slab := s.slabs[subject]
	switch verb {
	case "wait": // Time passes on the leader; "commit" brings it into the log.
		pause, _ := time.ParseDuration(subject)
		s.now = s.now.Add(pause)
	case "commit":
		s.apply()
	case "sweep":
		s.do(&Command_Sweep{&Sweep{}})
	case "restart":
		s.restart()
	case "budget": // A file of so many extents is a long one, and each has a page of its own.
		s.withLimits(Limits{Budget: int(parseNumber(subject)), FreeExtents: 1, PageBytes: 1, DecodedRecords: defaultLimits.DecodedRecords})
	case "continue":
		e, _ := s.file(subject)
		return outcome(s.do(&Command_ContinueEdit{e.Id}))
	case "mark":
		s.marks[subject] = s.index
	case "renew":
		return s.playRenew(parseNumber(subject), o)
	case "lapse":
		holder := parseNumber(subject)
		s.do(&Command_ExpireLease{&ExpireLease{Holder: holder, RenewedAt: s.view().leases.get(holder).RenewedAt}})
	case "slab":
		kind := SlabKind(SlabKind_value["SLAB_KIND_"+strings.ToUpper(o["kind"])])
		result := s.do(&Command_CreateSlab{&Slab{Kind: kind, Writer: o.number("writer"), Serial: o.number("serial")}})
		s.slabs[subject] = result.Slab
		return outcome(result)
	case "copy":
		e, extents := s.file(o["of"])
		s.swaps[subject] = s.prepare(e, extents[:cmp.Or(int(o.number("extents")), len(extents))], s.slabs[cmp.Or(o["into"], "pack")])
		s.swaps[subject].Until -= int64(o.number("short"))
	case "swap":
		before := s.ask(&Query_Check{s.swaps[subject]}).Result
		result := s.do(&Command_Swap{s.swaps[subject]})
		if result.Outcome == Outcome_OUTCOME_INPUTS_CHANGED && !before.EqualVT(result) {
			return "the check said " + outcome(before)
		}
		return outcome(result)
	case "fence":
		return outcome(s.do(&Command_Fence{&Fence{Slab: slab.Id, Writer: slab.Writer, Serial: slab.Serial, Forced: o["by"] == "force"}}))
	case "close":
		closing := &CloseSlab{Slab: slab.Id}
		if hold := s.view().holds.get(slab.Id); hold != nil {
			closing.Length, closing.Holders = hold.End, []uint32{1}
		}
		closed := s.do(&Command_CloseSlab{closing}).Slab
		text := fmt.Sprintf("length %d", closed.Length)
		for _, gap := range closed.Gaps {
			text += fmt.Sprintf(" gap %d+%d", gap.Offset, gap.Length)
		}
		return text
	case "release":
		s.do(&Command_ReleaseHold{slab.Id})
		if s.view().holds.get(slab.Id) != nil {
			return "held"
		}
		return strings.ToLower(strings.TrimPrefix(s.view().slabs.get(slab.Id).State.String(), "SLAB_STATE_"))
	case "hold":
		hold := s.view().holds.get(slab.Id)
		if hold.GetUntil() == entry.Never {
			return fmt.Sprintf("%d live for ever", hold.LiveBytes)
		}
		return fmt.Sprintf("%d live for %v", hold.GetLiveBytes(), time.Unix(0, hold.GetUntil()).Sub(s.now))
	case "look":
		return outcome(s.ask(&Query_FileQuery{&FileQuery{Target: &Target{Name: subject}, Reader: 1, Limit: 1}}).Result)
	case "layout":
		return s.layout(subject)
	case "rule": // It replaces the bucket's rules.
		bucket, prefix, _ := strings.Cut(subject, "/")
		after, _ := time.ParseDuration(o["cold"])
		retention, _ := time.ParseDuration(o["retain"])
		change := &entry.RuleChange{Bucket: bucket, Rules: []*entry.Rule{{Bucket: bucket, Prefix: prefix, ColdAfter: int64(after), Expiry: o.expiry(), Retention: int64(retention)}}}
		if _, existing := o["existing"]; existing {
			change.Existing = []string{prefix}
		}
		s.do(adoption(s.view().rules.current(), change))
	case "life":
		if e, _ := s.file(subject); e.ExpiresAt() != entry.Never {
			return time.Unix(0, e.ExpiresAt()).Sub(s.now).String()
		}
		return "for ever"
	case "tiered":
		e, _ := s.file(subject)
		return strings.ToLower(strings.TrimPrefix(e.Tier.String(), "TIER_"))
	case "backlog":
		return fmt.Sprint(s.view().summary.BacklogFiles)
	default:
		return s.playTrash(verb, subject, o)
	}
	return "done"
}

func (s *script) playChange(verb Verb, name string, o options) string {
	c := &Change{
		Verb: verb, Target: &Target{Name: name}, Key: s.key(o["key"]), Fingerprint: o.number("bytes"),
		Offset: int64(o.number("at")), Expiry: o.expiry(), Destination: o["to"],
		Tier: entry.Tier(entry.Tier_value["TIER_"+strings.ToUpper(cmp.Or(o["tier"], "cold"))]),
	}
	if _, old := o["old"]; !old { // As in a log from before protocol 7.
		c.OwnExpiry, c.FollowsRules = o["ttl"] != "" || verb == Verb_VERB_SET_EXPIRY, true
	}
	_, c.Ingested = o["ingested"]
	_, c.MayLeaveTrash = o["admin"]
	if length := o.number("bytes"); length > 0 {
		slab := s.slabs[cmp.Or(o["into"], "stage")]
		c.Writer, c.Chunks = slab.Writer, []*NewChunk{s.chunk(slab, int64(length))}
	}
	if _, once := o["once"]; once { // Its gateway neither tries again, nor continues an edit.
		return outcome(s.do(&Command_Change{c}))
	}
	result := s.change(c)
	if o["key"] != "" && result.Info != nil {
		return fmt.Sprintf("offset %d", result.Info.Offset)
	}
	return outcome(result)
}

func (s *script) playRenew(holder uint64, o options) string {
	renew := &Renew{Lease: &Lease{
		Holder: holder, Sequence: cmp.Or(o.number("sequence"), s.index+100), NextSerial: o.number("next"),
		Watermark: cmp.Or(s.marks[o["watermark"]], s.index),
	}}
	if o["ticket"] != "" {
		renew.Ticket = new(o.number("ticket"))
	}
	if o["open"] != "" {
		renew.Lease.OpenSerials = []uint64{o.number("open")}
	}
	if pinned := s.slabs[o["pin"]]; pinned != nil {
		renew.Lease.Pins = []uint64{pinned.Id}
	}
	return outcome(s.do(&Command_Renew{renew}))
}

func (s *script) layout(name string) string {
	e, extents := s.file(name)
	text := fmt.Sprintf("v%d", e.GetVersion())
	for _, x := range extents {
		for slabName, slab := range s.slabs {
			if slab.GetId() == x.Chunk.Slab {
				text += fmt.Sprintf(" %d-%d:%s", x.Offset, x.End(), slabName)
			}
		}
	}
	return text
}
