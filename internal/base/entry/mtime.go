package entry

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MtimeField holds the time of modification that a client has set, which decides nothing. It is the metadata in which
// rclone and s3fs keep theirs, as seconds since 1970. Any change of content drops it, unless that brings a new one.
const MtimeField = "x-amz-meta-mtime"

// NewMtime returns the field for a time.
func NewMtime(moment time.Time) *Field {
	sign, seconds, nanoseconds := "", moment.Unix(), moment.Nanosecond()
	if seconds < 0 {
		if sign, seconds = "-", -seconds; nanoseconds > 0 {
			seconds, nanoseconds = seconds-1, 1e9-nanoseconds
		}
	}
	return &Field{Name: MtimeField, Value: strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%s%d.%09d", sign, seconds, nanoseconds), "0"), ".")}
}

// ParseMtime returns the zero time for a value that is none, as an S3 client may store any text.
func ParseMtime(value string) time.Time {
	if value == "" {
		return time.Time{}
	}
	whole, fraction, _ := strings.Cut(value, ".")
	seconds, wholeErr := strconv.ParseInt(whole, 10, 48)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	sign := int64(1)
	if value[0] == '-' {
		sign = -1
	}
	moment := time.Unix(seconds, sign*int64(nanoseconds)).UTC()
	if wholeErr != nil || fractionErr != nil || moment.Year() < 1 || moment.Year() > 9999 {
		return time.Time{}
	}
	return moment
}

// FindMtime returns the field that has a client's time, or nil.
func FindMtime(fields []*Field) *Field {
	if i := slices.IndexFunc(fields, func(f *Field) bool { return f.Name == MtimeField }); i >= 0 {
		return fields[i]
	}
	return nil
}

// Mtime returns the time that a client has set, or the zero time.
func (a *Attributes) Mtime() time.Time { return ParseMtime(a.Field(MtimeField)) }

// With returns the attributes with a field added or replaced.
func (a *Attributes) With(field *Field) *Attributes {
	fields := append(slices.DeleteFunc(slices.Clone(a.GetFields()), func(f *Field) bool { return f.Name == field.Name }), field)
	slices.SortFunc(fields, func(a, b *Field) int { return strings.Compare(a.Name, b.Name) })
	return a.Amended(&Attributes{Fields: fields})
}

// Listed returns what a listing shows of the attributes, or nil.
func (a *Attributes) Listed() *Attributes {
	var fields []*Field
	if IsPrivateType(a.Field(TypeField)) {
		fields = append(fields, &Field{Name: TypeField, Value: PrivateType("")})
	}
	if mtime := FindMtime(a.GetFields()); mtime != nil {
		fields = append(fields, mtime)
	}
	if fields == nil && a.GetSums() == nil {
		return nil
	}
	return &Attributes{Fields: fields, Sums: a.Sums}
}
