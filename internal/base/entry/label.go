package entry

import "strings"

const (
	// MaxFieldBytes bounds the names and values of a label's fields, which each write to its file rewrites.
	MaxFieldBytes = 8 << 10
	// EncodingField says how the stored bytes are encoded, such as with gzip.
	EncodingField = "content-encoding"
)

// Field returns the value of a field, or "" if the label has none of that name.
func (l *Label) Field(name string) string {
	for _, field := range l.GetFields() {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// IsEncoded reports whether the file's writer said that its bytes are encoded.
func (l *Label) IsEncoded() bool {
	encoding := l.Field(EncodingField)
	return encoding != "" && !strings.EqualFold(encoding, "identity")
}

// Amended returns the label with the fields of another, and with its checksums if it has any.
// A nil one changes nothing.
func (l *Label) Amended(by *Label) *Label {
	if by == nil {
		return l
	}
	amended := &Label{Fields: by.Fields, Tag: l.GetTag(), Sums: l.GetSums(), Parts: l.GetParts()}
	if len(by.Sums) > 0 {
		amended.Sums = by.Sums
	}
	return amended
}

// AfterChange returns what stays true of a label once the content has changed.
func (l *Label) AfterChange() *Label {
	switch {
	case len(l.GetFields()) == 0:
		return nil
	case l.Tag == "" && len(l.Sums) == 0 && len(l.Parts) == 0:
		return l
	}
	return &Label{Fields: l.Fields}
}

// AddPart notes one more part in a label that is still being made.
func (l *Label) AddPart(length int64) {
	if len(l.Parts) == 0 || l.Parts[len(l.Parts)-1].Length != length {
		l.Parts = append(l.Parts, &PartRun{Length: length})
	}
	l.Parts[len(l.Parts)-1].Count++
}

// FindPart returns where a part lies, counting from 1, and how many there are.
func (l *Label) FindPart(number int64) (from, to, count int64) {
	var offset int64
	for _, run := range l.GetParts() {
		if before := number - 1 - count; before >= 0 && before < run.Count {
			from, to = offset+before*run.Length, offset+(before+1)*run.Length
		}
		offset, count = offset+run.Count*run.Length, count+run.Count
	}
	return from, to, count
}
