package testcluster

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Text returns that many bytes of a log that depends on the seed alone, and
// compresses about five times.
func Text(seed string, size int) []byte {
	random := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(seed))))
	steps := []string{"fetching", "unpacking", "configuring", "installed", "removing", "running triggers for"}
	text := make([]byte, 0, size+128)
	for line := 0; len(text) < size; line++ {
		pack := random.IntN(300)
		text = fmt.Appendf(text, "2027-01-04 %07d.%03d status %s lib%x-dev:amd64 %d.%d-1\n",
			line/7, random.IntN(1000), steps[random.IntN(len(steps))], pack*7919, pack%13, pack%7)
	}
	return text[:size]
}

// Mixture is a quarter each of text, noise, what compresses only a little, and zeros.
func Mixture(size int) []byte {
	quarter := size / 4
	weak := base64.StdEncoding.AppendEncode(nil, Content("weak", quarter))[:quarter]
	return slices.Concat(Text("mixture", quarter), Content("mixture", quarter), weak, make([]byte, size-3*quarter))
}
