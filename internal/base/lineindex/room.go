package lineindex

// Room is how many bytes the index of a chunk may take, within what compression has saved. With less room than it wants, it rules out less.
// It may add one part in storedShare to the stored bytes. A repetitive log compresses far better than
// its words do, and so it may also take one part in plainShare of the text, and leastBytes.
func Room(plainBytes, storedBytes int) int {
	const storedShare, plainShare, leastBytes = 4, 32, 2 << 10
	return min(max(storedBytes/storedShare, plainBytes/plainShare, leastBytes), plainBytes-storedBytes)
}
