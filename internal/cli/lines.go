package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// flushDelay is the longest that a line waits for others to share its write.
const flushDelay = 10 * time.Millisecond

// linePrinter shows lines of a bucket's files, for grep and tail -F. It must be flushed at the end.
type linePrinter struct {
	cmd      *cobra.Command
	bucket   string
	terminal bool
	// troubles counts the files that were reported, of which trouble was the last.
	troubles int64
	trouble  error

	mu  sync.Mutex
	out *bufio.Writer
}

type lineJSON struct {
	Name      string `json:"name"`
	Key       string `json:"key"`
	Offset    int64  `json:"offset"`
	Line      string `json:"line"`
	Base64    []byte `json:"base64,omitempty"`
	Truncated bool   `json:"truncated,omitempty"`
	Context   bool   `json:"context,omitempty"`
}

func newLinePrinter(cmd *cobra.Command, bucket string) *linePrinter {
	return &linePrinter{cmd: cmd, bucket: bucket, terminal: isTerminal(cmd.OutOrStdout()), out: bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)}
}

// each shows lines until one fails. It reports a single file's trouble, and goes on.
func (p *linePrinter) each(lines iter.Seq2[client.Line, error], show func(client.Line) error) error {
	for line, err := range lines {
		if trouble, ok := errors.AsType[*client.FileError](err); ok {
			p.troubles, p.trouble = p.troubles+1, trouble
			err = p.warn(trouble.Key, trouble.Err.Error())
		} else if err == nil {
			err = show(line)
		}
		if err != nil {
			return cmp.Or(p.flush(), err)
		}
	}
	return p.flush()
}

func (p *linePrinter) warn(key, message string) error {
	err := p.flush()
	fmt.Fprintf(p.cmd.ErrOrStderr(), "quarry: %s: %s\n", p.name(key), escapeControls(message))
	return err
}

func (p *linePrinter) name(key string) string { return printableName(p.bucket + "/" + key) }

// printText writes a line's exact bytes, except to a terminal.
func (p *linePrinter) printText(before, text string) error { return p.printBetween(before, text, "\n") }

func (p *linePrinter) printBetween(before, text, after string) error {
	if p.terminal {
		text = escapeControls(text)
	}
	_, err := fmt.Fprint(p, before, text, after)
	return err
}

func (p *linePrinter) printJSON(line client.Line) error {
	record := lineJSON{Name: p.bucket + "/" + line.Key, Key: line.Key, Offset: line.Offset, Line: line.Text, Truncated: line.Truncated, Context: line.Context}
	if !utf8.ValidString(line.Text) {
		record.Base64 = []byte(line.Text)
	}
	return json.NewEncoder(p).Encode(record)
}

// Write never sends a part of its bytes, so that a signal leaves whole lines.
func (p *linePrinter) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.out.Buffered() == 0 {
		time.AfterFunc(flushDelay, func() { _ = p.flush() }) // A failure stays with the writer.
	} else if len(data) > p.out.Available() {
		_ = p.out.Flush() // So does this one.
	}
	return p.out.Write(data)
}

func (p *linePrinter) flush() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out.Flush()
}

// printableName is for keys, which come from anyone who can write, and must not send control codes to a terminal.
func printableName(name string) string {
	if strings.ContainsFunc(name, unicode.IsControl) {
		return strconv.Quote(name)
	}
	return name
}

// escapeControls spells out what could drive a terminal.
func escapeControls(text string) string {
	var safe strings.Builder
	for _, c := range text { // A byte that is not UTF-8 becomes U+FFFD.
		if c != '\t' && unicode.IsControl(c) {
			safe.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		} else {
			safe.WriteRune(c)
		}
	}
	return safe.String()
}

// cutPrefix reads BUCKET[/PREFIX].
func cutPrefix(argument string) (bucket, prefix string, err error) {
	if bucket, prefix, _ = strings.Cut(argument, "/"); bucket == "" {
		err = usagef("%q begins with no bucket", argument)
	}
	return bucket, prefix, err
}

// withPrefix runs work on the files that an argument stands for.
func (a *app) withPrefix(cmd *cobra.Command, argument string, work func(c *client.Client, out *linePrinter, prefix string) error) error {
	return a.withClient(func(c *client.Client) error {
		full, err := qualify(cmd.Context(), c, argument)
		if err != nil {
			return err
		}
		bucket, keys, err := cutReach(full)
		if err != nil {
			return err
		}
		return work(c, newLinePrinter(cmd, bucket), keys.key)
	})
}
