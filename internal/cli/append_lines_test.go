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

func TestBatchesAreWholeLinesUnlessLate(t *testing.T) {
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
		var batches []string
		err := batchLines(source, func(batch []byte) error {
			batches = append(batches, string(batch))
			return nil
		})
		if want := []string{"one\n", "two\n", "prompt> ", "end"}; err != nil || !slices.Equal(batches, want) {
			t.Errorf("got %q, %v; want %q", batches, err, want)
		}
	})
}

func TestBatchesAreBoundedAndLoseNothing(t *testing.T) {
	broken := errors.New("broken pipe")
	content := "first\n" + strings.Repeat("x", 3*maxBatchBytes) + strings.Repeat("line\n", maxBatchBytes/2) + "rest"
	var sent bytes.Buffer
	err := batchLines(io.MultiReader(strings.NewReader(content), iotest.ErrReader(broken)), func(batch []byte) error {
		if len(batch) > maxBatchBytes+2*readBytes {
			t.Errorf("a batch of %d bytes", len(batch))
		}
		sent.Write(batch)
		return nil
	})
	if !errors.Is(err, broken) || sent.String() != content {
		t.Errorf("sent %d of %d bytes, and ended with %v", sent.Len(), len(content), err)
	}
}
