package files

import "strings"

// ParseTags returns the ETags of an If-Match or If-None-Match header, as conditions
// take them. It forgives missing quotes.
func ParseTags(values []string) (tags []string) {
	for _, list := range values {
		for tag := range strings.SplitSeq(list, ",") {
			if tag = strings.TrimSpace(tag); tag != "*" && !strings.HasSuffix(tag, `"`) {
				tag = `"` + tag + `"`
			}
			tags = append(tags, tag)
		}
	}
	return tags
}
