package catalog

import "fernhill.example/quarry/internal/base/entry"

// outdateNote is for a change other than an import. Only files from protocol.Safeguards on have notes.
func outdateNote(e *entry.Entry, verb Verb) {
	switch origin, version := entry.SplitNote(e.CopyOf); {
	case e.CopyOf == "", verb == Verb_VERB_PUT:
		e.CopyOf = ""
	case verb == Verb_VERB_SET_EXPIRY, verb == Verb_VERB_SET_TIER, verb == Verb_VERB_SET_ATTRIBUTES, verb == Verb_VERB_SET_TAGS:
		e.CopyOf = origin + entry.RelabelledCopy
	case version != entry.RelabelledCopy:
		e.CopyOf = origin + entry.ChangedCopy
	}
}
