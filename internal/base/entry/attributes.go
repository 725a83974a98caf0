package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

const (
	// MaxFieldBytes bounds the names and values of a file's fields, which each write to its file rewrites.
	MaxFieldBytes = 8 << 10
	// EncodingField says how the stored bytes are encoded, such as with gzip.
	EncodingField = "content-encoding"
	// TypeField is the content's media type.
	TypeField = "content-type"
)

// Field returns the value of a field, or "" if there is none of that name.
func (a *Attributes) Field(name string) string {
	for _, field := range a.GetFields() {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// IsEncoded reports whether the file's writer said that its bytes are encoded.
func (a *Attributes) IsEncoded() bool {
	encoding := a.Field(EncodingField)
	return encoding != "" && !strings.EqualFold(encoding, "identity")
}

// Amended returns the attributes with the fields of others, and with their checksums and their set of tags if they have any.
// Nil changes nothing.
func (a *Attributes) Amended(by *Attributes) *Attributes {
	if by == nil {
		return a
	}
	amended := &Attributes{Fields: by.Fields, Tag: a.GetTag(), Sums: a.GetSums(), Parts: a.GetParts(), ObjectTags: a.GetObjectTags(), Md5: a.GetMd5()}
	if by.KeepsFields {
		amended.Fields = a.GetFields()
	}
	if len(by.Sums) > 0 {
		amended.Sums = by.Sums
	}
	if by.ObjectTags != nil {
		return amended.WithTags(by.ObjectTags)
	}
	return amended
}

// LabelsDigest stands for the fields, the tags and the file's tier, which can change while the ETag stays. It is never zero.
func (a *Attributes) LabelsDigest(tier Tier) uint64 {
	encoded, _ := (&Attributes{Fields: a.GetFields(), ObjectTags: a.GetObjectTags()}).MarshalVT() // It cannot fail.
	sum := sha256.Sum256(append(encoded, byte(tier)))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// DescribesContent reports whether a field is one in which a well-known S3 tool keeps the content's
// checksum or time of modification. Such a tool trusts it, and would overlook a change of the content.
func (f *Field) DescribesContent() bool {
	name, isUsers := strings.CutPrefix(f.Name, "x-amz-meta-")
	return isUsers && slices.Contains(contentFields, name)
}

var contentFields = []string{"mtime", "md5chksum", "s3cmd-attrs", "mc-attrs", "file-mtime", "goog-reserved-file-mtime", "src_last_modified_millis"}

// DescribeContent reports whether they have a checksum or a time of modification, which a request can set without writing the content.
func (a *Attributes) DescribeContent() bool {
	return len(a.GetSums()) > 0 || slices.ContainsFunc(a.GetFields(), (*Field).DescribesContent)
}

// AfterChange returns what stays true of the attributes once the content has changed.
func (a *Attributes) AfterChange() *Attributes {
	fields := a.GetFields()
	if slices.ContainsFunc(fields, (*Field).DescribesContent) {
		fields = slices.DeleteFunc(slices.Clone(fields), (*Field).DescribesContent)
	}
	switch {
	case len(fields) == 0 && a.GetObjectTags() == nil:
		return nil
	case a.Tag == "" && len(a.Sums) == 0 && len(a.Parts) == 0 && len(a.Md5) == 0 && len(fields) == len(a.Fields):
		return a
	}
	return &Attributes{Fields: fields, ObjectTags: a.ObjectTags}
}

// AddPart notes one more part in attributes that are still being made.
func (a *Attributes) AddPart(length int64) {
	if len(a.Parts) == 0 || a.Parts[len(a.Parts)-1].Length != length {
		a.Parts = append(a.Parts, &PartRun{Length: length})
	}
	a.Parts[len(a.Parts)-1].Count++
}

// FindPart returns where a part lies, counting from 1, and how many there are.
func (a *Attributes) FindPart(number int64) (from, to, count int64) {
	var offset int64
	for _, run := range a.GetParts() {
		if before := number - 1 - count; before >= 0 && before < run.Count {
			from, to = offset+before*run.Length, offset+(before+1)*run.Length
		}
		offset, count = offset+run.Count*run.Length, count+run.Count
	}
	return from, to, count
}

// WithType returns the attributes with the type that is among some fields, if there is one and they have room for it.
func (a *Attributes) WithType(fields []*Field) *Attributes {
	mediaType := (&Attributes{Fields: fields}).Field(TypeField)
	if mediaType == "" {
		return a
	}
	typed, bytes := a.With(&Field{Name: TypeField, Value: mediaType}), 0
	for _, field := range typed.Fields {
		bytes += len(field.Name) + len(field.Value)
	}
	if bytes > MaxFieldBytes {
		return a
	}
	return typed
}
