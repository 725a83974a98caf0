package lineindex

// Room is how many bytes the index of a chunk may take: a part of what compression has saved. With less room than it wants, it rules out less.
func Room(plainBytes, storedBytes int) int {
	const storedShare = 4
	return min(storedBytes/storedShare, plainBytes-storedBytes)
}
