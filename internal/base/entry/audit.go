package entry

import "strings"

// AuditFolder begins the keys of the audit trail's files.
const AuditFolder = "audit/"

// Has reports whether a name lies in the trail's folder.
func (t *AuditTrail) Has(name string) bool {
	bucket, key, _ := strings.Cut(name, "/")
	return bucket == t.Bucket && strings.HasPrefix(key, AuditFolder)
}

// Lacks reports whether there is a trail, and another than the one that has a change's line. It may be called on nil.
func (t *AuditTrail) Lacks(auditedSince uint64) bool { return t != nil && t.Since != auditedSince }
