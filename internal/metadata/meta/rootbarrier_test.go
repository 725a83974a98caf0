package meta

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
)

func TestOlderCommandsCannotKeepANewerOneWaitingInTheRootGroup(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	record := subjectRecord{}.withBarrier(began.Add(-time.Millisecond), int64(time.Second))
	for waited := time.Duration(1); record.holdsOff(began.Add(waited), &roster.Command{Age: int64(waited), Kind: &roster.Command_Drain{}}); waited += time.Second / 2 {
		if record = record.withBarrier(began.Add(waited), int64(time.Second)); waited > 5*time.Second {
			t.Fatalf("it has waited for %v", waited)
		}
	}
}
