package task

import "runtime"

// This is read before a node sets its own number of threads.
var cores = min(runtime.NumCPU(), runtime.GOMAXPROCS(0))

// Cores is how many the process may keep busy, by its container's quota too.
func Cores() int { return cores }
