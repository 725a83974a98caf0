package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"fernhill.example/quarry/client"
)

var (
	// errIncomplete ends an append that stored only a part of its input.
	errIncomplete = errors.New("not all of the input is stored")
	errNotSent    = errors.New("an earlier failure ended the run")
)

// lossReport hears what became of every byte of the input, and tells of those that are not stored exactly once.
type lossReport struct {
	messages io.Writer
	// kept, if set, gets the lines that were not stored. Otherwise quote has them shown, as they exist nowhere else.
	kept  *unstoredFile
	quote bool

	// lines is how many have ended so far.
	lines, bytes               int64
	unstored, unsure, repeated int64
}

// inputPlace is where some bytes of the input begin.
type inputPlace struct{ line, offset int64 }

// count takes the next bytes of the input, whose fate is not yet known.
func (r *lossReport) count(data []byte) inputPlace {
	at := inputPlace{r.lines + 1, r.bytes}
	r.lines, r.bytes = r.lines+int64(bytes.Count(data, []byte("\n"))), r.bytes+int64(len(data))
	return at
}

// record takes the next bytes of the input.
func (r *lossReport) record(data []byte, result client.Shipped) {
	r.recordAt(r.count(data), data, result)
}

func (r *lossReport) recordAt(at inputPlace, data []byte, result client.Shipped) {
	first, from := at.line, at.offset
	if len(data) == 0 || result.Err == nil && !result.Repeated {
		return
	}
	span := fmt.Sprint("line ", first)
	if last := first + int64(bytes.Count(data[:len(data)-1], []byte("\n"))); last > first {
		span = fmt.Sprintf("lines %d to %d", first, last)
	}
	span += fmt.Sprintf(" (%s from offset %d)", exactBytes(int64(len(data))), from)
	out := bufio.NewWriter(r.messages)
	defer out.Flush()
	switch {
	case result.Err == nil:
		r.repeated += int64(len(data))
		fmt.Fprintf(out, "quarry: perhaps stored twice: %s: after a long outage the file did not show whether an earlier attempt had landed\n", span)
		return
	case errors.Is(result.Err, client.ErrUnknownOutcome):
		r.unsure += int64(len(data))
		fmt.Fprintf(out, "quarry: perhaps not stored: %s: %v\n", span, result.Err)
	default:
		r.unstored += int64(len(data))
		fmt.Fprintf(out, "quarry: not stored: %s: %v\n", span, result.Err)
	}
	if r.kept != nil {
		err := r.kept.add(data)
		if err == nil {
			return
		}
		fmt.Fprintln(out, "quarry:", err)
	}
	if r.quote {
		for line := range bytes.Lines(data) {
			fmt.Fprintf(out, "%8d  %q\n", first, line)
			first++
		}
	}
}

// verdict sums the run up. stopped is why it ended early, if it did.
func (r *lossReport) verdict(stopped error, exhausted bool) error {
	var findings []string
	for _, finding := range []struct {
		bytes int64
		fate  string
	}{{r.unstored, "not stored"}, {r.unsure, "perhaps not stored"}, {r.repeated, "perhaps stored twice"}} {
		if finding.bytes > 0 {
			findings = append(findings, fmt.Sprint(finding.bytes, " ", finding.fate))
		}
	}
	summary := exactBytes(r.bytes) + " read"
	if len(findings) > 0 {
		summary += ", " + strings.Join(findings, ", ")
	}
	if !exhausted {
		summary += "; the rest was not read"
	}
	switch {
	case stopped != nil && r.bytes == 0:
		return stopped
	case stopped != nil:
		return fmt.Errorf("%w (%s): %w", errIncomplete, summary, stopped)
	case r.unstored+r.unsure > 0:
		return fmt.Errorf("%w (%s)", errIncomplete, summary)
	case r.repeated > 0:
		return fmt.Errorf("%s (%w)", summary, client.ErrUnknownOutcome)
	default:
		return nil
	}
}

// exactBytes has no commas, so that the count can be given to dd or tail.
func exactBytes(count int64) string {
	return fmt.Sprint(count, " ", english.PluralWord(int(count), "byte", ""))
}
