package task

// withStack runs work on a stack of 16 KiB, which is what a call to another node needs. A new goroutine would
// get there in steps, and each step copies and adjusts all frames: that was a tenth of a batch's CPU in a gateway.
func withStack(work func()) {
	growStack(-1)
	work()
}

// growStack has a large frame, which it does not touch.
//
//go:noinline
func growStack(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [10 << 10]byte
	frame[index/2] = 1
	return frame[index]
}
