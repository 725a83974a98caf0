package ingest

import (
	"strings"
	"time"
)

// fieldValue is the best value that a record has shown for one of a template's fields.
type fieldValue struct {
	// json is a string, a number or a boolean, or nil.
	json []byte
	rank int
}

// wantedName is a name under which a record may have a field. Of a field's names, that with the lowest rank counts.
type wantedName struct {
	name        string
	field, rank int
}

// timeField stands for the record's time in a wantedName.
const timeField = -1

// picker picks out of a record's fields the ones that decide its file.
type picker struct {
	wanted []wantedName
	// sieve has a bit for each wanted name. Most other names miss those.
	sieve  [4]uint64
	values []fieldValue
	// time is zero while the record has shown none.
	time     time.Time
	timeRank int
}

func newPicker(t *template, protocol *Protocol) picker {
	p := picker{values: make([]fieldValue, len(t.fields))}
	want := func(field int, names ...string) {
		for rank, name := range names {
			p.wanted = append(p.wanted, wantedName{name, field, rank})
			hole := holeFor([]byte(name))
			p.sieve[hole/64] |= 1 << (hole % 64)
		}
	}
	want(timeField, protocol.timeNames...)
	for field, name := range t.fields {
		if name == "service" {
			want(field, protocol.serviceNames...)
		} else {
			want(field, name)
		}
	}
	return p
}

func holeFor(name []byte) uint8 {
	if len(name) == 0 {
		return 0
	}
	return name[0] + 7*name[len(name)-1] + 31*uint8(len(name))
}

// begin starts a record that has the values of its stream or resource, if any.
func (p *picker) begin(inherited []fieldValue) {
	clear(p.values)
	copy(p.values, inherited)
	p.time = time.Time{}
}

// offer shows the picker a field, whose value is valid JSON and must stay unchanged until the record is added.
// The members of an object are fields too, with dots in their names. Of two fields with one name, the later counts.
func (p *picker) offer(name, value []byte) {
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
			if best := &p.values[w.field]; best.json == nil || w.rank <= best.rank {
				*best = fieldValue{value, w.rank}
			}
		case p.time.IsZero() || w.rank <= p.timeRank:
			if at := parseTime(textOf(value)); !at.IsZero() {
				p.time, p.timeRank = at, w.rank
			}
		}
	}
}

func (p *picker) offerMembers(name, object []byte) {
	for _, w := range p.wanted {
		if len(w.name) > len(name) && w.name[len(name)] == '.' && strings.HasPrefix(w.name, string(name)) {
			path, in := append(make([]byte, 0, 64), w.name[:len(name)+1]...), readJSON(object)
			for member := range in.members {
				p.offer(append(path, member...), in.value())
			}
			return
		}
	}
}

// offerRecord starts a record that is one JSON value, and checks its syntax.
func (p *picker) offerRecord(record []byte) error {
	p.begin(nil)
	in := readJSON(record)
	if in.peek() != '{' {
		in.value()
		return in.end()
	}
	for name := range in.members {
		if value := in.value(); value != nil {
			p.offer(name, value)
		}
	}
	return in.end()
}
