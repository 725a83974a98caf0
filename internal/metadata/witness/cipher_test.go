package witness_test

import (
	"bytes"
	"testing"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

func TestAStoreCanNeitherReadNorChangeATail(t *testing.T) {
	cipher, data := witness.NewCipher([]byte("secret")), []byte("a file's name")
	genuine := func() timeline.Stretch {
		return timeline.Stretch{Point: &timeline.Point{Term: 2, Index: 10, Stamp: 100}, Entries: []*timeline.TailEntry{
			cipher.Encrypt(witness.Place{Term: 2, Index: 11, Stamp: 110, PreviousStamp: 100}, data),
			cipher.Encrypt(witness.Place{Term: 2, Index: 12, Stamp: 120, PreviousStamp: 110}, data),
		}}
	}
	if got := cipher.Decrypt(genuine(), 10); len(got) != 2 || !bytes.Equal(got[1], data) || bytes.Contains(genuine().Entries[0].Encrypted, data) {
		t.Fatalf("the tail holds %q", got)
	}
	for name, change := range map[string]func(timeline.Stretch){
		"a bit":     func(s timeline.Stretch) { s.Entries[1].Encrypted[20]++ },
		"cut short": func(s timeline.Stretch) { s.Entries[1].Encrypted = nil },
		"the order": func(s timeline.Stretch) { s.Entries[0], s.Entries[1] = s.Entries[1], s.Entries[0] },
		"the term":  func(s timeline.Stretch) { s.Point.Term++ },
		"a fork's entry": func(s timeline.Stretch) {
			s.Entries[0] = cipher.Encrypt(witness.Place{Term: 2, Index: 11, Stamp: 111, PreviousStamp: 100}, data)
		},
		"another secret": func(s timeline.Stretch) {
			s.Entries[1] = witness.NewCipher([]byte("former")).Encrypt(witness.Place{Term: 2, Index: 12, Stamp: 120, PreviousStamp: 110}, data)
		},
	} {
		tail := genuine()
		if change(tail); cipher.Decrypt(tail, 10) != nil {
			t.Errorf("%s was not noticed", name)
		}
	}
}
