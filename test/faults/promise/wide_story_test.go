package promise

import (
	"fmt"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// tellWidely is a story that puts the wide promises to the test too.
func tellWidely() *story {
	s := &story{op: map[string]*history.Op{}, now: time.Hour}
	s.tellOfTheCold()
	s.tellOfALostStore()
	s.tellOfFullDisks()
	version, content := s.version, s.content
	s.tellOfTheBasics()
	s.family, s.version, s.content = "cold", version, content
	s.readBack("a") // after the last fault
	s.tellOfAPIs()
	s.tellOfABatch()
	s.tellOfARule()
	s.tellOfAKey()
	s.tellOfABucket()
	s.tellOfALongFile()
	return s
}

// inS3 adds a request at the S3 door, whose answer tells less.
func (s *story) inS3(label string, request history.Request) {
	request.API = history.S3
	answer := &s.do(label, request).Answer
	answer.Version = history.Version{Size: answer.Version.Size, ETag: answer.Version.ETag}
}

func (s *story) tellOfAPIs() {
	s.begin("doors")
	s.inS3("delete of nothing", history.Request{Kind: history.Delete})
	s.do("native put", history.Request{Kind: history.Put, Length: 2 * cell})
	s.inS3("S3 read", history.Request{Kind: history.Get})
	s.inS3("upload", history.Request{Kind: history.Put, Length: 2 * cell, Upload: "id"})
	s.do("read of the upload", history.Request{Kind: history.Get})
	s.inS3("S3 append", history.Request{Kind: history.Append, Offset: 2 * cell, Length: cell})
	s.refuse("misplaced append", history.Request{Kind: history.Append, API: history.S3, Offset: cell, Length: cell}, http.StatusBadRequest, "InvalidWriteOffset")
	s.inS3("last S3 read", history.Request{Kind: history.Get})
	s.readBack("a")
}

func (s *story) tellOfABatch() {
	s.begin("batch")
	s.do("first of the batch", history.Request{Kind: history.Append, Length: cell, Batch: 1})
	s.do("second of the batch", history.Request{Kind: history.Append, Length: cell, Batch: 1, Position: 1})
	s.readBack("a")
}

func (s *story) tellOfTheCold() {
	racks, stripe := map[string]string{}, history.Place{Redundancy: "6+3"}
	for i := range 12 {
		racks[fmt.Sprint("store-", i)] = fmt.Sprint("rack-", i%3)
	}
	for i := range 9 {
		stripe.Stores = append(stripe.Stores, fmt.Sprint("store-", i))
	}
	s.Audits = []history.Audit{{At: s.now, Racks: racks, Removed: []string{"store-11"}}}

	s.begin("cold")
	start := s.now
	s.do("put in a fault", history.Request{Kind: history.Put, Length: 4 * cell})
	s.do("chill", history.Request{Kind: history.SetTier, Target: "cold"})
	s.do("cold layout", history.Request{Kind: history.Layout}).Answer.Storage = history.Storage{Tier: "cold", Compressed: true, Primed: true, Places: []history.Place{stripe}}
	s.now += 10 * time.Second
	s.do("cold read", history.Request{Kind: history.Get})
	s.Faults = append(s.Faults, history.Fault{Kind: "a dead rack", Start: start, End: s.now + time.Second, Bearable: true})

	s.now += time.Second
	s.do("warm", history.Request{Kind: history.SetTier, Target: "hot"})
	s.do("warming repack", history.Request{Kind: history.Repack})
	copies := history.Place{Redundancy: history.Copies, Stores: []string{"store-0", "store-1", "store-2"}}
	s.do("hot layout", history.Request{Kind: history.Layout}).Answer.Storage = history.Storage{Tier: "hot", Places: []history.Place{copies}}
}

func (s *story) tellOfARule() {
	s.begin("ruled")
	s.version.Expires = s.now + time.Hour
	s.do("ruled put", history.Request{Kind: history.Put, Length: cell, Expiry: history.Expiry{TTL: time.Hour}, Ruled: true})
	s.readBack("a")
}

func (s *story) tellOfAKey() {
	use := func(kind history.Kind, at history.Time, status int) history.Use {
		return history.Use{Kind: kind, Call: at, Return: at + time.Millisecond, Status: status}
	}
	abroad := use(history.Get, s.now, http.StatusForbidden)
	abroad.Abroad = true
	revoked := s.now + time.Second
	s.Keys = []history.Key{{ID: "key", Right: "read", Revoking: revoked, Revoked: revoked, Uses: []history.Use{
		use(history.Get, s.now, http.StatusOK),
		use(history.Put, s.now, http.StatusForbidden),
		abroad,
		use(history.Get, revoked+RevocationLimit-time.Second, http.StatusOK),
		use(history.Get, revoked+RevocationLimit+time.Second, http.StatusUnauthorized),
	}}}
}

// tellOfALostStore goes on with the cold file, one of whose fragments was on the store.
func (s *story) tellOfALostStore() {
	s.do("chill again", history.Request{Kind: history.SetTier, Target: "cold"})
	s.Faults = append(s.Faults, history.Fault{Kind: "a lost store", Start: s.now, End: s.now + time.Minute, Lost: "store-0"})
	s.now += time.Minute
	stripe := history.Place{Redundancy: "6+3", Stores: append([]string{"store-9"}, s.op["cold layout"].Answer.Storage.Places[0].Stores[1:]...)}
	s.do("mended layout", history.Request{Kind: history.Layout}).Answer.Storage = history.Storage{Tier: "cold", Places: []history.Place{stripe}}
}

func (s *story) tellOfFullDisks() {
	start := s.now
	s.do("link before the delete", history.Request{Kind: history.Link, Target: "b"})
	s.now += 10 * time.Second
	s.do("read without room", history.Request{Kind: history.Get})
	s.do("delete without room", history.Request{Kind: history.Delete, Name: "b"})
	s.do("append without room", history.Request{Kind: history.Append, Length: cell}).NoSpace = s.now
	s.Faults = append(s.Faults, history.Fault{Kind: "full disks", Start: start, End: s.now + time.Second, Full: true})
}

// tellOfABucket has a rule set, another, and then a late attempt at the first.
func (s *story) tellOfABucket() {
	for _, call := range []history.Call{
		{Verb: history.SetRule, Change: 1, State: "1 days"},
		{Verb: history.SetRule, Change: 2, State: "2 days"},
		{Verb: history.SetRule, Change: 1, State: "1 days"},
		{Verb: history.Look, State: "2 days"},
	} {
		s.now += time.Second
		call.Subject, call.Call, call.Return, call.Status = "bucket", s.now, s.now+time.Millisecond, http.StatusOK
		s.Calls = append(s.Calls, call)
	}
}

func (s *story) tellOfALongFile() {
	s.begin("long")
	s.do("assembly", history.Request{Kind: history.Put, Length: 9000 * cell, Assembled: true, Expiry: history.Expiry{At: s.now + time.Minute}})
	s.do("long head", history.Request{Kind: history.Head}).Answer.Extents = 9000
	s.do("longer life", history.Request{Kind: history.SetExpiry})
	s.do("long layout", history.Request{Kind: history.Layout})
	s.do("whole long read", history.Request{Kind: history.Get})
	s.do("cut", history.Request{Kind: history.Truncate, Offset: 5000 * cell})
	s.readBack("a")
}
