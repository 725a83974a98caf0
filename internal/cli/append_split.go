package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// appendSplit appends each line of source to the file that its key names.
func (a *app) appendSplit(cmd *cobra.Command, c *client.Client, prefix string, source io.Reader, expiry client.WriteOption) error {
	send := func(lines []byte) (err error) {
		keys, texts, malformed := splitByKey(lines)
		appends := make([]client.Append, len(keys))
		for i, key := range keys {
			appends[i] = client.Append{Data: texts[key], Options: []client.WriteOption{expiry}}
			if appends[i].File, err = fileNamed(c, prefix+key); err != nil {
				return err
			}
		}
		var failures []error
		for i, result := range c.AppendAll(cmd.Context(), appends) {
			name := appends[i].File.String()
			if result.Err == nil {
				result.Err = a.print(cmd, namedAppend{name, result.Appended}, nil)
			}
			if result.Err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, result.Err))
			}
		}
		return errors.Join(append(failures, malformed)...)
	}
	// The end of a line says nothing of its file, so a line's start waits for it.
	var unfinished []byte
	err := relayLines(source, func(portion []byte) error {
		portion = append(unfinished, portion...)
		cut := bytes.LastIndexByte(portion, '\n') + 1
		if unfinished = portion[cut:]; len(unfinished) > maxPortionBytes {
			return fmt.Errorf("a line is longer than %s", formatBytes(maxPortionBytes))
		}
		return send(portion[:cut])
	})
	if err != nil {
		return err
	}
	return send(unfinished)
}

type namedAppend struct {
	Name string `json:"name"`
	client.Appended
}

// splitByKey joins the texts of each key's lines. The keys come in order of first use.
// At a line without a key it stops, and returns the lines before it too.
func splitByKey(lines []byte) (keys []string, texts map[string][]byte, err error) {
	texts = map[string][]byte{}
	for line := range bytes.Lines(lines) {
		key, text, found := bytes.Cut(line, []byte("\t"))
		if !found {
			return keys, texts, fmt.Errorf("stopped at the line %.80q, which has no tab after its key", line)
		}
		earlier, seen := texts[string(key)]
		if !seen {
			keys = append(keys, string(key))
		}
		texts[string(key)] = append(earlier, text...)
	}
	return keys, texts, nil
}
