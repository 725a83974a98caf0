package logline

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// Value is the best value that a record has shown for a field.
type Value struct {
	// JSON is a string, a number or a boolean, or nil.
	JSON []byte
	rank int
}

// wantedName is a name under which a record may have a field. Of a field's names, that with the lowest rank counts.
type wantedName struct {
	name        string
	field, rank int
}

// MaxNameDots bounds how often a record's nested objects are read again.
const MaxNameDots = 8

// timeField stands for the record's time in a wantedName.
const timeField = -1

// Picker picks a record's time and some of its fields out of it.
type Picker struct {
	wanted []wantedName
	// sieve has a bit for each wanted name. Most other names miss those.
	sieve [4]uint64
	// Values has one for each field.
	Values []Value
	// Time is zero while the record has shown none.
	Time     time.Time
	timeRank int
	// firstEdition knows no names of zones, and takes no number for a duration.
	firstEdition bool
}

// NewFirstEditionPicker is a NewPicker that dates records as the first edition of the index does.
func NewFirstEditionPicker(timeNames []string, fields ...[]string) Picker {
	added := TimeNames[slices.Index(TimeNames, "date")+1:]
	p := NewPicker(slices.DeleteFunc(slices.Clone(timeNames), func(name string) bool { return slices.Contains(added, name) }), fields...)
	p.firstEdition = true
	return p
}

// NewPicker takes the names that the time may have, and those of each field. The first that a record has counts.
func NewPicker(timeNames []string, fields ...[]string) Picker {
	p := Picker{Values: make([]Value, len(fields))}
	want := func(field int, names ...string) {
		for rank, name := range names {
			p.wanted = append(p.wanted, wantedName{name, field, rank})
			hole := holeFor([]byte(name))
			p.sieve[hole/64] |= 1 << (hole % 64)
		}
	}
	want(timeField, timeNames...)
	for field, names := range fields {
		want(field, names...)
	}
	return p
}

func holeFor(name []byte) uint8 {
	if len(name) == 0 {
		return 0
	}
	return name[0] + 7*name[len(name)-1] + 31*uint8(len(name))
}

// Begin starts a record that has the values of its stream or resource, if any.
func (p *Picker) Begin(inherited []Value) {
	clear(p.Values)
	copy(p.Values, inherited)
	p.Time = time.Time{}
}

// Offer shows the Picker a field, whose value is valid JSON and must stay unchanged until the record is added.
// The members of an object are fields too, with dots in their names. Of two fields with one name, the later counts.
func (p *Picker) Offer(name, value []byte) {
	if value[0] == '{' {
		p.offerMembers(name, value)
		return
	} else if hole := holeFor(name); p.sieve[hole/64]>>(hole%64)&1 == 0 {
		return
	}
	for i := range p.wanted {
		w := &p.wanted[i]
		switch {
		case w.name != string(name) || value[0] == '[' || value[0] == 'n' || string(value) == `""`:
		case w.field != timeField:
			if best := &p.Values[w.field]; best.JSON == nil || w.rank <= best.rank {
				*best = Value{value, w.rank}
			}
		default:
			p.offerTime(w, value)
		}
	}
}

func (p *Picker) offerTime(w *wantedName, value []byte) {
	rank := 2 * w.rank
	if w.name == "time" && bytes.IndexByte(value, ':') < 0 && !p.firstEdition {
		rank = 2*slices.Index(TimeNames, "ts") + 1 // Loggers also give that name to a duration, which can look like seconds since 1970.
	}
	if p.Time.IsZero() || rank <= p.timeRank {
		at := parseTime(jsonscan.TextOf(value))
		if at.IsZero() && !p.firstEdition {
			at = parseZonedTime(jsonscan.TextOf(value))
		}
		if !at.IsZero() {
			p.Time, p.timeRank = at, rank
		}
	}
}

func (p *Picker) offerMembers(name, object []byte) {
	for _, w := range p.wanted {
		if len(w.name) > len(name) && w.name[len(name)] == '.' && strings.HasPrefix(w.name, string(name)) {
			path, in := append(make([]byte, 0, 64), w.name[:len(name)+1]...), jsonscan.Read(object)
			for member := range in.Members {
				p.Offer(append(path, member...), in.Value())
			}
			return
		}
	}
}

// OfferRecord starts a record that is one JSON value, and checks its syntax.
func (p *Picker) OfferRecord(record []byte) error {
	p.Begin(nil)
	in := jsonscan.Read(record)
	if in.Peek() != '{' {
		in.Value()
		return in.End()
	}
	for name := range in.Members {
		if value := in.Value(); value != nil {
			p.Offer(name, value)
		}
	}
	return in.End()
}
