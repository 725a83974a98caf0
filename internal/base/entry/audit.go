package entry

import (
	"regexp"
	"strings"
)

// AuditFolder begins the keys of the audit trail's files.
const AuditFolder = "audit/"

var auditFile = regexp.MustCompile(`^[^/]+/` + AuditFolder + `\d{4}-\d\d-\d\d/\d\d-[^/]+-[0-9a-f]{16}\.log$`)

// IsAuditFile reports whether a name is such as gateways give to the files of a trail, which may have ended or moved since.
func IsAuditFile(name string) bool { return auditFile.MatchString(name) }

// Has reports whether a name lies in the trail's folder.
func (t *AuditTrail) Has(name string) bool {
	bucket, key, _ := strings.Cut(name, "/")
	return bucket == t.Bucket && strings.HasPrefix(key, AuditFolder)
}

// Lacks reports whether there is a trail, and another than the one that has a change's line. It may be called on nil.
func (t *AuditTrail) Lacks(auditedSince uint64) bool { return t != nil && t.Since != auditedSince }
