package cli

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func TestPortionsAreWholeLinesUnlessLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, producer := io.Pipe()
		go func() {
			for _, step := range []struct {
				text  string
				pause time.Duration
			}{{"one\ntw", lineWait / 2}, {"o\nprompt> ", 2 * lineWait}, {"end", 0}} {
				_, _ = io.WriteString(producer, step.text)
				time.Sleep(step.pause)
			}
			_ = producer.Close()
		}()
		var portions []string
		err := relayLines(source, func(portion []byte) error {
			portions = append(portions, string(portion))
			return nil
		})
		if want := []string{"one\n", "two\n", "prompt> ", "end"}; err != nil || !slices.Equal(portions, want) {
			t.Errorf("got %q, %v; want %q", portions, err, want)
		}
	})
}

func TestPortionsAreBoundedAndLoseNothing(t *testing.T) {
	broken := errors.New("broken pipe")
	content := "first\n" + strings.Repeat("x", 3*maxPortionBytes) + strings.Repeat("line\n", maxPortionBytes/2) + "rest"
	var sent bytes.Buffer
	err := relayLines(io.MultiReader(strings.NewReader(content), iotest.ErrReader(broken)), func(portion []byte) error {
		if len(portion) > maxPortionBytes+2*readBytes {
			t.Errorf("a portion of %d bytes", len(portion))
		}
		sent.Write(portion)
		return nil
	})
	if !errors.Is(err, broken) || sent.String() != content {
		t.Errorf("sent %d of %d bytes, and ended with %v", sent.Len(), len(content), err)
	}
}
