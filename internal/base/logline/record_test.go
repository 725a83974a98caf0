package logline

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// application writes random JSON, and notes each field that goes into it.
type application struct {
	*rand.Rand
	fields map[Field]bool
}

var someNames, someValues = []string{"a", "b", "a.b", "tags"}, []string{"error", "eu", "two\nlines", `say "so"`, "a/b", "é", "500", "true"}

func (a application) quote(text string) string {
	var quoted strings.Builder
	for _, r := range text {
		if r < ' ' || a.IntN(30) == 0 {
			fmt.Fprintf(&quoted, `\u%04x`, r)
		} else if strings.ContainsRune(`"\/`, r) {
			quoted.WriteString(`\` + string(r))
		} else {
			quoted.WriteRune(r)
		}
	}
	return `"` + quoted.String() + `"`
}

func (a application) object(within string, depth int) string {
	members := make([]string, a.IntN(4))
	for i := range members {
		name := someNames[a.IntN(len(someNames))]
		members[i] = a.quote(name) + ":" + a.value(within+name, depth)
	}
	return "{" + strings.Join(members, ", ") + "}"
}

func (a application) value(path string, depth int) string {
	value := someValues[a.IntN(len(someValues))]
	switch a.IntN(3 + 2*min(depth, 1)) {
	case 0:
		return "null"
	case 3:
		return a.object(path+".", depth-1)
	case 4:
		return "[" + a.value(path, depth-1) + "," + a.value(path, depth-1) + "]"
	}
	if a.fields[Field{path, value}] = true; value == "500" || value == "true" {
		return value
	}
	return a.quote(value)
}

// ship returns a stored line, and the path of the application's object in it.
func (a application) ship(own string) (line, within string) {
	switch a.IntN(7) {
	case 0:
		return `{"time":"T","line":` + a.quote(own) + `,"labels":{}}`, "line."
	case 1:
		return `{"body":` + a.quote(own) + `,"time":"T"}`, "body."
	case 2:
		return `{"time":"T","body":` + own + `}`, "body."
	case 3:
		return `{"log":` + a.quote(own+"\n") + `,"stream":"stdout","time":"T"}`, "log."
	case 4:
		return `{"time":"T","line":` + a.quote(`{"message":`+a.quote(own)+`}`) + `}`, "line.message."
	}
	return own, ""
}

func TestALineHasTheFieldsThatItsApplicationWrote(t *testing.T) {
	found := 0
	for seed := range uint64(3000) {
		a := application{rand.New(rand.NewPCG(seed, 0)), map[Field]bool{}}
		own := a.object("", 3)
		line, within := a.ship(own)
		asked := slices.Collect(maps.Keys(a.fields))
		for range 10 {
			asked = append(asked, Field{someNames[a.IntN(len(someNames))], someValues[a.IntN(len(someValues))]})
		}
		for _, field := range asked {
			r := NewRecordReader(field, Field{within + field.Name, field.Value})
			if _, has := r.Read([]byte(line)); has != a.fields[field] || has && !r.MayHaveFields([]byte(line)) {
				t.Fatalf("seed %d: %s has %q: %t", seed, line, field, has)
			} else if has {
				found++
			}
			for _, other := range []string{`{"line":` + a.quote(own) + `}`, `{"time":"T","line":` + a.quote(own+"x") + `}`, `{"time":"T","log":` + own + `}`, line + "x"} {
				if _, has := NewRecordReader(field).Read([]byte(other)); has {
					t.Fatalf("seed %d: %s has %q", seed, other, field)
				}
			}
		}
	}
	if found < 1000 {
		t.Errorf("only %d fields were found", found)
	}
}

func TestOtherComparisonsAreRefused(t *testing.T) {
	for text, sound := range map[string]bool{
		"level!=info": false, "status>=500": false, "status<=500": false, "status>500": false, "level==error": false, "level=~err": false, "level~=err": false,
		"level = error": false, " level=error": false, "level:=error": false, "level=": false,
		"level=error": true, "url=/?a=1,b>=2": true, "path=~/logs": true, "user name=A B": true, "token=YQ==": true,
	} {
		name, value, _ := strings.Cut(text, "=")
		if err := (Field{name, value}).Check(); (err == nil) != sound {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestTheTimesOfCommonLoggers(t *testing.T) {
	want := time.Date(2024, 3, 5, 12, 0, 7, 0, time.UTC).UnixNano()
	for line, want := range map[string]int64{
		`{"timestamp":"2024-03-05 12:00:07.000 GMT"}`:            want,
		`{"timestamp":"2024-03-05 13:00:07.000 CET"}`:            want,
		`{"timestamp":"2024-03-05 06:00:07.000 CST"}`:            NoTime, // Chicago or Shanghai.
		`{"@t":"2024-03-05T12:00:07.0000000Z"}`:                  want,
		`{"__REALTIME_TIMESTAMP":"1709640007000000"}`:            want,
		`{"t":{"$date":"2024-03-05T12:00:07.000+00:00"}}`:        want,
		`{"time":1500000000,"timestamp":"2024-03-05T12:00:07Z"}`: want,
		`{"ts":1709640007,"time":250000000}`:                     want,
		`{"time":1709640007}`:                                    want,
	} {
		if at, _ := NewRecordReader().Read([]byte(line)); at != want {
			t.Errorf("%s is at %d", line, at)
		}
	}
}
