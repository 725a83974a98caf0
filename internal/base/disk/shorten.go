package disk

import "time"

// FreeStepBytes are freed at once. Freeing more, with its discards, can stop a disk's fsyncs for a tenth of a second.
const FreeStepBytes = 4 << 20

// Shorten cuts a file from its size to a length, a step at a time. Between two steps it calls rest with the time that the first took.
func Shorten(file File, size, length int64, elapsed func() time.Duration, rest func(took time.Duration)) error {
	for size > length {
		began := elapsed()
		size = max(size-FreeStepBytes, length)
		if err := file.Truncate(size); err != nil {
			return err
		}
		if size > length {
			rest(elapsed() - began)
		}
	}
	return nil
}
