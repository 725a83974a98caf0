package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A shard tells the repacker which files to index, as only it knows by which rules it has queued them.

func (t *ruleTable) indexes(e *entry.Entry) bool {
	return t.summary.Allows(protocol.LineIndexes) && t.current().Indexes(e, t.summary.ClusterVersion)
}

// queueChangedIndexRules is queueChanged for the rules that say what is indexed.
func (t *ruleTable) queueChangedIndexRules(these, others *entry.RuleSet) {
	for _, rule := range these.GetRules() {
		same := func(r *entry.Rule) bool {
			return r.Prefix == rule.Prefix && r.Index != nil && *r.Index == *rule.Index && !r.Disabled
		}
		if rule.Index != nil && !rule.Disabled && !slices.ContainsFunc(others.In(rule.Bucket), same) {
			t.w.Set(append(prefixQueue.key(), rule.Bucket+"/"+rule.Prefix...), nil)
		}
	}
}

// recheckIndex has the repacker look at all of a file for which a rule asks for an index.
func (s *Shard) recheckIndex(file uint64) {
	e := s.entries.get(file)
	asks := func(link *entry.Link) bool {
		return e.Governs(link, s.summary.ClusterVersion) && s.rules.current().IndexRule(link.Name).GetIndex()
	}
	if slices.ContainsFunc(e.GetLinks(), asks) {
		markDirty(e, 0)
		s.repacks.want(e)
		s.entries.putUnseen(e)
	}
}

// ExtentsWellFormed reports whether some extents could be those of a layout.
func ExtentsWellFormed(extents []*entry.Extent) bool {
	end := int64(0)
	for _, x := range extents {
		if !chunksWellFormed([]*NewChunk{{Chunk: x.Chunk}}) || x.Offset < end || x.Offset > entry.MaxSize || x.Skip < 0 || x.Length <= 0 || x.Length > x.Chunk.PlainLength()-x.Skip {
			return false
		}
		end = x.End()
	}
	return true
}
