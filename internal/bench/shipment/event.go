// Package shipment makes the requests of log shippers, and the lines that a cluster must store for them.
// It shares no code with the gateway's decoders, so that it can check them.
package shipment

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"time"
)

// MinBytes leaves a record room for its fields.
const MinBytes = 256

// Stream is the records of one service. They come in runs, each of which follows from the seed and its number.
// In each protocol all runs have the same length, and their numbers at the same place.
type Stream struct {
	Service string
	Seed    uint64
	// A run has so many Records, each of so many Bytes as a line of NDJSON.
	Records, Bytes int
}

// Run is what one request has of a stream.
type Run struct {
	*Stream
	Number uint32
}

// event is a record. Its texts need no escapes, but for the quotes around the first word of its message.
type event struct {
	nanoseconds uint64
	// time is in RFC 3339.
	time, message []byte
	level         string
	fields        [6]field
}

type field struct {
	name  string
	value []byte
	// number is set if the value is one.
	number uint64
}

var (
	levels = [...]string{"INFO", "INFO", "INFO", "INFO", "INFO", "DEBUG", "WARN", "ERROR"}
	paths  = [...]string{"/api/v2/orders/", "/api/v2/carts/", "/search?q=", "/images/"}
	verbs  = [...]string{"GET", "GET", "PUT", "DEL"}
	words  = [...]string{
		" request served in full to user ", " cache miss, loading product ", " query finished with rows: ", " upstream timed out on port ",
		" token refreshed for account ", " job taken from a queue of ", " connection closed after bytes: ", " retrying attempt ",
	}
)

const quotedBytes = len(`"GET"`)

// events yields one event again and again, with other contents.
func (r Run) events() iter.Seq[*event] {
	return func(yield func(*event) bool) {
		random := rand.NewPCG(r.Seed, (uint64(r.Number)+1)*0x9e3779b97f4a7c15)
		second := 1_900_000_000 + int64(r.Number)
		e := &event{
			nanoseconds: uint64(second)*1e9 + 1, time: time.Unix(second, 0).UTC().AppendFormat(nil, "2006-01-02T15:04:05.000000000Z"),
			fields: [...]field{{name: "run"}, {name: "trace"}, {name: "host"}, {name: "path"}, {name: "status"}, {name: "took_us"}},
		}
		run, trace, host, path, status, took := &e.fields[0], &e.fields[1], &e.fields[2], &e.fields[3], &e.fields[4], &e.fields[5]
		run.value = strconv.AppendUint(nil, 1<<32|uint64(r.Number), 16)[1:]
		for i := range r.Records {
			choice := random.Uint64()
			e.nanoseconds += 10 * (choice >> 52) // The last digit stays, so that no zeros are dropped.
			for digit, rest := len(e.time)-2, e.nanoseconds; e.time[digit] != '.'; digit, rest = digit-1, rest/10 {
				e.time[digit] = byte('0' + rest%10)
			}
			if i == 0 {
				choice = 0 // So the run's number has a fixed place.
			}
			e.level = levels[choice&7]
			trace.value = strconv.AppendUint(trace.value[:0], random.Uint64()|1<<63, 16)
			host.value = strconv.AppendUint(append(host.value[:0], "node-"...), choice>>3&31, 10)
			path.value = strconv.AppendUint(append(path.value[:0], paths[choice>>8&3]...), choice>>10&0xffff, 10)
			status.number, took.number = 200+204*(choice>>26&15/15), 1+choice>>30&0x3fff
			status.value, took.value = strconv.AppendUint(status.value[:0], status.number, 10), strconv.AppendUint(took.value[:0], took.number, 10)

			length := r.Bytes - len(`{"time":"","service":"","level":"","run":"","trace":"","host":"","path":"","status":,"took_us":,"msg":"\\"}`+"\n") -
				len(e.time) - len(r.Service) - len(e.level)
			for _, f := range &e.fields {
				length -= len(f.value)
			}
			for e.message = append(append(append(e.message[:0], '"'), verbs[choice>>44&3]...), '"'); len(e.message) < length; {
				word := random.Uint64()
				e.message = strconv.AppendUint(append(e.message, words[word&7]...), word>>3&0x3ff, 10)
			}
			if e.message = e.message[:length]; !yield(e) {
				return
			}
		}
	}
}
