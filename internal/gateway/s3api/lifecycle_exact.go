package s3api

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// A lifecycle counts whole days from an object's last change. A rule that was made through
// the other API may say more, and tools get a lifecycle, edit one rule, and put all back.
// So such a rule's ID ends in its exact settings, and each time counts while its days are unchanged:
//
//	debug logs [ttl_seconds=3600 ttl_anchor=created]
//	audit [ttl_seconds=never]

var exactSettings = regexp.MustCompile(`(?s)^(.*?) ?\[(?:ttl_seconds=(\d{1,10}|never))? ?(ttl_anchor=created)? ?` +
	`(?:cold_after_seconds=(\d{1,10}|never))? ?(?:abort_after_seconds=(\d{1,10}))?\]$`)

// idOf returns a rule's name, followed by the settings that days cannot express.
func idOf(rule *entry.Rule) string {
	var exact string
	note := func(setting string, span int64) {
		if span == entry.Never {
			exact += " " + setting + "=never"
		} else {
			exact += fmt.Sprintf(" %s=%d", setting, span/int64(time.Second))
		}
	}
	if fromCreation := rule.Expiry.GetTtl() != 0 && !rule.Expiry.Slides(); fromCreation {
		note("ttl_seconds", rule.Expiry.Ttl)
		exact += " ttl_anchor=created"
	} else if rule.TTL()%day != 0 {
		note("ttl_seconds", rule.TTL())
	}
	if rule.ColdAfter%day != 0 && rule.ColdAfter != atOnce {
		note("cold_after_seconds", rule.ColdAfter)
	}
	if rule.AbortAfter%day != 0 {
		note("abort_after_seconds", rule.AbortAfter)
	}
	switch {
	case exact == "" && exactSettings.MatchString(rule.Name):
		return rule.Name + " []" // Or the end of the name would be taken for settings.
	case exact == "":
		return rule.Name
	case rule.Name == "":
		return "[" + exact[1:] + "]"
	}
	return rule.Name + " [" + exact[1:] + "]"
}

func hasExactSettings(id string) bool {
	found := exactSettings.FindStringSubmatch(id)
	return found != nil && strings.Join(found[2:], "") != ""
}

// restoreExactSettings is the reverse of idOf, for a rule that has its ID as its name.
func restoreExactSettings(rule *entry.Rule) {
	found := exactSettings.FindStringSubmatch(rule.Name)
	if found == nil {
		return
	}
	restore := func(span *int64, digits string) {
		seconds, _ := strconv.ParseUint(digits, 10, 32) // Zero if it is absent, and the largest if it is too large.
		if exact := int64(seconds) * int64(time.Second); digits == "never" && *span == 0 {
			*span = entry.Never
		} else if daysOf(exact)*day == *span {
			*span = exact
		}
	}
	rule.Name = found[1]
	if rule.Expiry != nil {
		if restore(&rule.Expiry.Ttl, found[2]); found[3] != "" {
			rule.Expiry.Anchor = entry.Anchor_ANCHOR_CREATED
		}
	} else if found[2] == "never" {
		rule.Expiry = entry.Permanent()
	}
	restore(&rule.ColdAfter, found[4])
	restore(&rule.AbortAfter, found[5])
}
