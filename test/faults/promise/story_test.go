package promise

import (
	"fmt"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

const cell = content.CellBytes

// story is a history written by hand, in which a cluster keeps every promise
// and has each put to the test. Its telling operations have labels.
type story struct {
	history.History
	op     map[string]*history.Op
	now    history.Time
	family string

	version history.Version // of the family's one file
	content content.Content
}

func (s *story) begin(family string) {
	s.family, s.content = family, content.Content{}
	s.version = history.Version{FileID: "id of " + family}
}

// do adds a request that succeeds, a tenth of a second after the last one.
func (s *story) do(label string, request history.Request) *history.Op {
	if request.Family = s.family; request.Name == "" && request.Kind != history.List {
		request.Name = "a"
	}
	s.now += 100 * time.Millisecond
	end := s.now + 50*time.Millisecond
	op := &history.Op{ID: uint64(len(s.Ops) + 1), Request: request, Call: s.now, LastCall: s.now, Return: end, End: end}
	op.Answer = history.Answer{Status: http.StatusOK}
	s.Ops, s.op[label] = append(s.Ops, op), op

	if op.Kind == history.Append {
		op.Answer.Offset = s.content.Size()
	}
	if op.Kind.WritesContent() {
		s.content = op.Applied(s.content)
		s.version.ETag, s.version.Size = fmt.Sprint("etag ", op.ID), s.content.Size()
	}
	if op.Kind == history.SetExpiry || op.Expiry.At != 0 {
		s.version.Expires = op.Expiry.At
	}
	if op.Kind.WritesContent() || op.Kind == history.SetExpiry {
		s.version.Number++
	}
	if op.Kind == history.Get {
		op.Answer.Body = body(s.content)
	}
	if op.Kind != history.Delete && op.Kind != history.List {
		op.Answer.Version = s.version
	}
	return op
}

// refuse adds a request that changes nothing.
func (s *story) refuse(label string, request history.Request, status int, code string) *history.Op {
	version, content := s.version, s.content
	op := s.do(label, request)
	s.version, s.content = version, content
	op.Answer = history.Answer{Status: status, Code: code}
	return op
}

// readBack reads every name; the one given is the only one that exists.
func (s *story) readBack(existing string) {
	for _, letter := range history.Names {
		request := history.Request{Kind: history.Get, Name: string(letter)}
		if label := "last read of " + s.family + "/" + request.Name; request.Name == existing {
			s.do(label, request)
		} else {
			s.refuse(label, request, http.StatusNotFound, "not_found")
		}
	}
}

func body(c content.Content) history.Body { return history.Body{Bytes: c.Size(), Digest: c.Digest()} }

func tell() *story {
	s := &story{op: map[string]*history.Op{}, now: time.Hour}
	s.tellOfTheBasics()
	return s
}

func (s *story) tellOfTheBasics() {
	s.tellOfATTL()
	version, content := s.version, s.content
	s.tellOfALog()
	s.tellOfShippers()
	s.tellOfAPeriod()
	s.family, s.version, s.content = "ttl", version, content
	s.readBack("a")
	s.tellOfNames()
	s.tellOfExpiries()
	s.Audits = append(s.Audits, history.Audit{At: s.now, Orphans: 3}, history.Audit{At: s.now + time.Minute, Healthy: true})
}

func (s *story) tellOfATTL() {
	s.begin("ttl")
	s.version.Expires = s.now + time.Hour
	put := s.do("put with a TTL", history.Request{Kind: history.Put, Length: cell, Expiry: history.Expiry{TTL: time.Hour}})
	s.Faults = append(s.Faults, history.Fault{Kind: "a wrong clock", Start: put.Call, End: put.Return})
}

func (s *story) tellOfALog() {
	s.begin("log")
	record := history.Request{Kind: history.Append, Length: 2 * cell}
	first := s.do("first append", record)
	follow := s.do("follow", history.Request{Kind: history.Follow})
	second := s.do("second append", record)
	s.do("third append", record).Call = second.Call
	follow.Answer.Body, follow.End = body(s.content), s.now+time.Second
	follow.Answer.Body.FollowEnd = "changed"

	record.Repeats = first.ID
	s.refuse("repeat", record, 0, "").Answer = first.Answer
	record.OtherBody = true
	s.refuse("repeat with another body", record, http.StatusConflict, "idempotency_conflict")

	s.do("repack", history.Request{Kind: history.Repack})
	refused := s.refuse("refused repack", history.Request{Kind: history.Repack}, http.StatusConflict, inputsChanged)
	read := s.do("read beside a write", history.Request{Kind: history.Get})
	overwrite := s.do("overwrite", history.Request{Kind: history.Overwrite, Length: cell, Condition: history.Condition{ETag: s.version.ETag}})
	refused.Return, read.End = overwrite.Return+1, overwrite.Return
	s.refuse("failed condition", history.Request{Kind: history.Append, Length: cell, Condition: history.Condition{Size: cell}},
		http.StatusPreconditionFailed, "precondition_failed")

	s.Faults = append(s.Faults, history.Fault{Kind: "kill all", Start: s.now + time.Second, End: s.now + 2*time.Second})
	s.now += 5 * time.Minute
	s.readBack("a")
}

func (s *story) tellOfNames() {
	s.begin("names")
	s.do("put", history.Request{Kind: history.Put, Length: 3 * cell})
	s.do("link", history.Request{Kind: history.Link, Target: "b"})
	s.do("list", history.Request{Kind: history.List, Length: 3}).Answer.Listed = []history.Listed{{Name: "a", Size: 3 * cell}, {Name: "b", Size: 3 * cell}}
	slow := s.do("slow read", history.Request{Kind: history.Get, Linger: time.Second})
	s.do("rename", history.Request{Kind: history.Rename, Name: "b", Target: "c"})
	slow.End = s.do("delete", history.Request{Kind: history.Delete}).Return + 1
	s.readBack("c")
}

func (s *story) tellOfExpiries() {
	s.begin("lapse")
	s.do("mortal put", history.Request{Kind: history.Put, Length: cell, Expiry: history.Expiry{At: s.now + 5*time.Second}})
	s.do("layout", history.Request{Kind: history.Layout}).Answer.ChunksExpire = s.version.Expires + time.Second
	s.do("read before the expiry", history.Request{Kind: history.Get})
	s.now = s.version.Expires
	s.refuse("read at the expiry", history.Request{Kind: history.Get}, http.StatusNotFound, "not_found")
	s.readBack("")

	s.begin("rescue")
	s.do("doomed put", history.Request{Kind: history.Put, Length: cell, Expiry: history.Expiry{At: s.now + time.Second}})
	s.do("rescue", history.Request{Kind: history.SetExpiry})
	s.do("permanent layout", history.Request{Kind: history.Layout})
	s.now += 2 * time.Minute
	s.readBack("a")
}
