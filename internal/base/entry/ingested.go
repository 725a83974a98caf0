package entry

import "fernhill.example/quarry/internal/base/protocol"

// MarkIngested has the lifetimes of rules count from the file's last write, so that no line of a log
// is kept for less than its rule says. An expiry that a request has set stays as it is.
func (e *Entry) MarkIngested(rules *RuleSet, version uint32) {
	if e.Ingested {
		return
	}
	e.Ingested = true
	if e.Settle(rules.DefaultExpiry); e.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES {
		lost := e.HasLostRule()
		if e.Expiry = e.anchored(e.Expiry); lost && version >= protocol.Safeguards {
			e.Expiry = e.Expiry.inTwoParts()
		}
	}
}

// anchored returns what a time to live that rules have given means for this file.
func (e *Entry) anchored(ruled *Expiry) *Expiry {
	if !e.Ingested || ruled == nil {
		return ruled
	}
	return &Expiry{Ttl: max(ruled.Ttl, ruled.LeastLife), Anchor: Anchor_ANCHOR_MODIFIED}
}
