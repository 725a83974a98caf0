package testcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

// An adopted node is reaped by "quarry up", at any moment between two looks at it.
func TestAnAdoptedProcessThatEndedStaysEnded(t *testing.T) {
	for round := range 500 {
		child := exec.Command("sleep", "600")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		adopted := adoptProcess(child.Process.Pid)
		if adopted.ended() {
			t.Error("a process that runs has ended")
		}
		if err := adopted.signal(syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		for !adopted.ended() {
			runtime.Gosched()
		}
		reaped := make(chan error, 1)
		go func() { reaped <- child.Wait() }()
		for len(reaped) == 0 {
			if !adopted.ended() {
				t.Fatalf("round %d: the process had ended, and runs again", round)
			}
		}
	}
}
