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
	version, content := s.version, s.content
	s.tellOfTheBasics()
	s.family, s.version, s.content = "cold", version, content
	s.readBack("a") // after the last fault
	s.tellOfDoors()
	s.tellOfABatch()
	s.tellOfARule()
	s.tellOfAKey()
	return s
}

// inS3 adds a request at the S3 door, whose answer tells less.
func (s *story) inS3(label string, request history.Request) {
	request.Door = history.S3
	answer := &s.do(label, request).Answer
	answer.Version = history.Version{Size: answer.Version.Size, ETag: answer.Version.ETag}
}

func (s *story) tellOfDoors() {
	s.begin("doors")
	s.inS3("delete of nothing", history.Request{Kind: history.Delete})
	s.do("native put", history.Request{Kind: history.Put, Length: 2 * cell})
	s.inS3("S3 read", history.Request{Kind: history.Get})
	s.inS3("upload", history.Request{Kind: history.Put, Length: 2 * cell, Upload: "id"})
	s.do("read of the upload", history.Request{Kind: history.Get})
	s.inS3("S3 append", history.Request{Kind: history.Append, Offset: 2 * cell, Length: cell})
	s.refuse("misplaced append", history.Request{Kind: history.Append, Door: history.S3, Offset: cell, Length: cell}, http.StatusBadRequest, "InvalidWriteOffset")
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
	s.do("cold layout", history.Request{Kind: history.Layout}).Answer.Storage = history.Storage{Tier: "cold", Compressed: true, Places: []history.Place{stripe}}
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
