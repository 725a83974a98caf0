package task

import (
	"runtime"
	"sync"
	"testing"
)

func TestABriefMutexAdmitsOneAtATimeEvenIfItsHolderIsPreempted(t *testing.T) {
	var mu BriefMutex
	var all sync.WaitGroup
	count := 0
	for range 16 {
		all.Go(func() {
			for i := range 1000 {
				mu.Lock()
				before := count
				if i%250 == 0 {
					runtime.Gosched()
				}
				count = before + 1
				mu.Unlock()
			}
		})
	}
	if all.Wait(); count != 16_000 {
		t.Errorf("the count is %d", count)
	}
}
