package backup

import (
	"testing"

	"filippo.io/age"
)

func TestAKeyFileMayHaveAnyLineEnds(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	for _, end := range []string{"\n", "\r\n", "\r"} {
		if _, err := ParseKey([]byte("# a comment" + end + identity.String() + end)); err != nil {
			t.Errorf("%q: %v", end, err)
		}
	}
}
