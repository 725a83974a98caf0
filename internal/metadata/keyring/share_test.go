package keyring

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
)

func TestATicketOpensItsFileOrItsPrefixAndNothingElse(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, _ *link, _ *Key) {
		_, key, err := maker.Create(t.Context(), "", "name", Scope{Right: Read})
		if err != nil {
			t.Error(err)
			return
		}
		random := rand.New(rand.NewPCG(1, 2))
		anyName := func() string {
			name := "logs/"
			for range 1 + random.IntN(3) {
				name += []string{"a", "1", "/", ".", "\x00"}[random.IntN(5)]
			}
			return name
		}
		for range 2000 {
			signed, asked := anyName(), anyName()
			file, _, _ := maker.ShareFile(key, signed, time.Hour)
			prefix, _, _ := maker.Share(key, signed, time.Hour)
			for ticket, opens := range map[string]bool{file: asked == signed, prefix: strings.HasPrefix(asked, signed)} {
				if _, err := other.ByTicket(t.Context(), ticket, asked); (err == nil) != opens {
					t.Errorf("the ticket %s of %q gives %v for %q", ticket, signed, err, asked)
					return
				}
			}
		}
	})
}
