package budget

import "testing"

func TestAShareGrowsWithTheMemoryUpToItsMost(t *testing.T) {
	for memory, want := range map[Memory]int64{NoLimit: 800, 64 << 20: 100, 1 << 30: 100, 5 << 29: 250, 64 << 30: 800} {
		if got := memory.Of(Share{100, 800}); got != want*mib {
			t.Errorf("in %d bytes, the share is %d bytes, and not %d MiB", memory, got, want)
		}
	}
}

func TestSharesThatDoNotAddUpAreRefused(t *testing.T) {
	var r role
	r.share(sharedPerGiB/mib, 1024)
	defer func() {
		if recover() == nil {
			t.Error("a role got more than its memory")
		}
	}()
	r.share(1, 1)
}
