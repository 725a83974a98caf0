package httpapi

import (
	"errors"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/gateway/files"
)

// A program that decodes answers into types of its own drops the fields that it does not know, and then sends
// or stores the rest. So Quarry's client names itself, and one that is too old for that may not lose a setting in this way.

const upgradeAdvice = "upgrade this program, which may be of a release that cannot see it"

// mayMissSettings reports whether the sender is a Quarry client that does not name itself. Those had Go's
// own User-Agent, and unlike Go's own client they asked for unencoded answers.
func (x *exchange) mayMissSettings() bool {
	return x.Files.ClusterVersion() >= protocol.NamedClients &&
		strings.HasPrefix(x.r.UserAgent(), "Go-http-client/") && x.r.Header.Get("Accept-Encoding") == "identity"
}

// checkRulesAreSeen refuses such a client's rules if they lack a kind of setting altogether that the bucket has.
func (x *exchange) checkRulesAreSeen(rules []*entry.Rule) error {
	if rules == nil || !x.mayMissSettings() {
		return nil
	}
	present, err := x.Buckets.Rules(x.ctx, x.name)
	if errors.Is(err, files.ErrNoSuchBucket) {
		return nil
	}
	drops := func(has func(*entry.Rule) bool) bool {
		return slices.ContainsFunc(present, has) && !slices.ContainsFunc(rules, has)
	}
	switch {
	case drops(func(r *entry.Rule) bool { return r.Retention != 0 }):
		return invalid("these rules would remove the bucket's retention: %s", upgradeAdvice)
	case drops(func(r *entry.Rule) bool { return r.Index != nil }):
		return invalid("these rules would remove the bucket's index setting: %s", upgradeAdvice)
	}
	return err
}

// checkFileIsSeen refuses such a client the export of a file whose copy would lack its retention. A bucket's
// document is copied as it is, so a copy does get the retention that a rule still gives to one of its names.
func (x *exchange) checkFileIsSeen(file files.Exported) error {
	if !x.mayMissSettings() || file.Info.RetainedUntil <= file.Info.AsOf {
		return nil
	}
	rules := x.Buckets.CachedRules()
	if !slices.ContainsFunc(file.Description.Names, func(name string) bool { return rules.RetentionOf(name) >= file.Description.Past.Retention }) {
		return invalid("the file has a retention that no rule gives it any more: %s", upgradeAdvice)
	}
	return nil
}
