package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/logline"
)

// errNoMatch ends grep with the exit code 1, and no message.
var errNoMatch = errors.New("no line matches")

// grep is the flags of one search, and what it has found.
type grep struct {
	*app
	query                                  client.SearchQuery
	patterns, fields                       []string
	by                                     string
	around                                 int64
	stats                                  bool
	ignoreCase, fixed, words, wholeLines   bool
	counts, names, quiet, noNames, offsets bool

	out *linePrinter
	// The last inFile matches were in the file of this key.
	key    string
	inFile int64
	// With a context of zero, the line behind a match is asked for only to learn of a gap.
	onlyGaps, inGap bool
}

func (a *app) grepCommand() *cobra.Command {
	g := &grep{app: a}
	cmd := &cobra.Command{
		Use:   "grep PATTERN BUCKET/PREFIX",
		Short: "Print the lines that match a pattern, in all files under a prefix",
		Long: `Print the lines that match a pattern, in all files whose names begin with
BUCKET/PREFIX. A gateway does the searching, and decodes compressed files. The
pattern has RE2's syntax, which is much like that of grep -E. A line that a log
shipper has wrapped in JSON also matches by the text that the application wrote.

--since and --until go by the second in which a line was stored, or with
"--by event" by the time in a JSON line. --field needs no pattern.

Where files are indexed, an id or a --field is found without reading the rest.
A part of a word helps the index from 12 characters on, and a shorter word with -w.

The exit code is 0 if a line matches, and 1 if none does. A higher one means that
the answer may be incomplete.`,
		Example: `  quarry grep -i 'error|timeout' default/logs/web/ --since 1h
  quarry grep -lF 10.0.0.7 default/logs/
  quarry grep --field level=error --newest --limit 100 default/logs/web/`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeEach(cobra.NoFileCompletions, a.completeName),
		RunE:              g.run,
	}
	flags := cmd.Flags()
	flags.StringArrayVarP(&g.patterns, "regexp", "e", nil, "a `pattern`, in place of the argument; may be repeated")
	flags.BoolP("extended-regexp", "E", false, "changes nothing, as patterns always are")
	flags.BoolVarP(&g.fixed, "fixed-strings", "F", false, "take the pattern as plain text")
	flags.BoolVarP(&g.ignoreCase, "ignore-case", "i", false, "match letters of either case")
	flags.BoolVarP(&g.words, "word-regexp", "w", false, "match only whole words")
	flags.BoolVarP(&g.wholeLines, "line-regexp", "x", false, "match only whole lines")
	flags.BoolVarP(&g.counts, "count", "c", false, "print the number of matching lines, for each file that has any")
	flags.BoolVarP(&g.names, "files-with-matches", "l", false, "print only the names of the files that match")
	flags.BoolVarP(&g.quiet, "quiet", "q", false, "print nothing, and stop at the first match")
	flags.BoolVarP(&g.noNames, "no-filename", "h", false, "leave out the names")
	flags.BoolVarP(&g.offsets, "byte-offset", "b", false, "print each line's offset")
	flags.BoolVarP(&g.query.Invert, "invert-match", "v", false, "select the lines that do not match")
	flags.Int64VarP(&g.query.ContextAfter, "after-context", "A", 0, "print so many `lines` after each match")
	flags.Int64VarP(&g.query.ContextBefore, "before-context", "B", 0, "print so many `lines` before each match")
	flags.Int64VarP(&g.around, "context", "C", 0, "print so many `lines` before and after each match")
	flags.StringArrayVar(&g.fields, "field", nil, "only JSON lines with this `NAME=VALUE`, where a.b is b within a; may be repeated")
	flags.StringVar(&g.by, "by", "commit", "the `time` that --since and --until go by: \"commit\", or \"event\" for a JSON line's own")
	flags.BoolVar(&g.query.Newest, "newest", false, "print the newest lines of all files first, by their own times or else their commits")
	flags.BoolVar(&g.stats, "stats", false, "say how many bytes were read, and how many an index ruled out")
	flags.Bool("help", false, "help for grep") // Cobra's own would want -h.
	flags.VarP(positive(&g.query.LimitPerFile), "max-count", "m", "leave a file after so many matching lines")
	flags.Var(positive(&g.query.Limit), "limit", "stop after so many matching lines in all")
	addPeriodFlags(cmd, &g.query.Since, &g.query.Until)
	cmd.MarkFlagsMutuallyExclusive("count", "files-with-matches", "quiet")
	cmd.MarkFlagsMutuallyExclusive("extended-regexp", "fixed-strings")
	for _, byFile := range []string{"count", "files-with-matches", "max-count", "after-context", "before-context", "context"} {
		cmd.MarkFlagsMutuallyExclusive("newest", byFile)
	}
	return cmd
}

// takeOptions completes the query. As in grep(1), -A and -B go before -C.
func (g *grep) takeOptions(cmd *cobra.Command) error {
	q := &g.query
	if !cmd.Flags().Changed("after-context") {
		q.ContextAfter = g.around
	}
	if !cmd.Flags().Changed("before-context") {
		q.ContextBefore = g.around
	}
	if min(q.ContextBefore, q.ContextAfter) < 0 {
		return usagef("a context is a number of lines, and not below zero")
	} else if g.counts || g.names || g.quiet {
		q.ContextBefore, q.ContextAfter = 0, 0
	} else if q.ContextBefore == 0 && q.ContextAfter == 0 && !g.json && slices.ContainsFunc([]string{"after-context", "before-context", "context"}, cmd.Flags().Changed) {
		g.onlyGaps, q.ContextAfter = true, 1
	}
	if q.ByEvent = g.by == "event"; !q.ByEvent && g.by != "commit" {
		return usagef(`--by is "event" or "commit"`)
	}
	for _, field := range g.fields {
		name, value, _ := strings.Cut(field, "=")
		if err := (logline.Field{Name: name, Value: value}).Check(); err != nil {
			return usageError{err}
		}
		q.Fields = append(q.Fields, client.Field{Name: name, Value: value})
	}
	if g.stats || q.ByEvent || q.Newest {
		q.Totals = new(client.SearchTotals)
	}
	return nil
}

func (g *grep) run(cmd *cobra.Command, args []string) (err error) {
	if len(args) == 1 && len(g.patterns) == 0 && len(g.fields) > 0 {
		if g.query.Invert || g.words || g.wholeLines || g.ignoreCase {
			return usagef("-v, -w, -x and -i apply to a pattern, and not to --field")
		}
		g.patterns = []string{""}
	}
	if err := g.takeOptions(cmd); err != nil {
		return err
	}
	if (len(args) == 2) == (len(g.patterns) > 0) {
		return usagef("give a PATTERN or -e, and then one BUCKET/PREFIX")
	}
	if g.query.Pattern, err = g.expression(append(g.patterns, args[:len(args)-1]...)); err != nil {
		return usageError{err}
	}
	if g.quiet {
		g.query.Limit = 1
	} else if g.names {
		g.query.LimitPerFile = 1
	}
	return g.withPrefix(cmd, args[len(args)-1], func(c *client.Client, out *linePrinter, prefix string) error {
		g.out, g.query.Prefix = out, prefix
		if err := out.each(c.Search(cmd.Context(), out.bucket, g.query), g.show); err != nil {
			if errors.Is(err, client.ErrSearchIncomplete) {
				return cmp.Or(g.endFile(), out.flush(), err)
			}
			return err
		}
		err := cmp.Or(g.endFile(), out.flush())
		g.printTotals(cmd.ErrOrStderr())
		switch {
		case out.troubles > 0 && (!g.quiet || g.inFile == 0): // With -q, one match is the whole answer.
			return fmt.Errorf("%s could not be searched to the end; the last was %w", formatCount(out.troubles, "file"), out.trouble)
		case g.inFile > 0 || err != nil:
			return err
		}
		// A misspelt prefix must not pass for logs without that line.
		page, err := c.ListPage(cmd.Context(), out.bucket, prefix, "", 1)
		if err == nil && len(page.Files) == 0 {
			err = out.warn(prefix, "no file's name begins so")
		}
		return cmp.Or(err, g.doubtFields(), errNoMatch)
	})
}

func (g *grep) printTotals(to io.Writer) {
	t := g.query.Totals
	if g.stats {
		fmt.Fprintf(to, "quarry: read %s, and skipped %s by indexes\n", formatBytes(t.ReadBytes), formatBytes(t.SkippedBytes))
	}
	if t != nil && t.UntimedLines > 0 {
		fmt.Fprintf(to, "quarry: %s had no readable time, and went by the time of storing instead\n", formatCount(t.UntimedLines, "line"))
	}
}

// querySyntax finds a value that may be meant as several fields, or whose quotes or spaces may be meant as syntax.
var querySyntax = regexp.MustCompile(`(?:,|&&?|\s(?i:and|or)\s)\s*[\w.@-]+\s*[!<>]?=|^\s|^".*"$|^'.*'$`)

// doubtFields is for a search without a match. Values can look like that and lists can have several, so neither is refused sooner.
func (g *grep) doubtFields() error {
	for i, field := range g.query.Fields {
		if querySyntax.MatchString(field.Value) {
			return usagef("no line has the whole text %q as its %s; give each --field by itself, without quotes or spaces around its value", field.Value, field.Name)
		}
		if slices.ContainsFunc(g.query.Fields[:i], func(f client.Field) bool { return f.Name == field.Name && f != field }) {
			return usagef("no line has all the values for %s, which only a list can; for either value, use a pattern", field.Name)
		}
	}
	return nil
}

// expression joins patterns into one. As in grep(1), each line of one is a pattern of its own.
func (g *grep) expression(patterns []string) (string, error) {
	patterns = strings.Split(strings.Join(patterns, "\n"), "\n")
	for i, pattern := range patterns {
		if g.fixed {
			pattern = regexp.QuoteMeta(pattern)
		}
		if _, err := regexp.Compile(pattern); err != nil {
			return "", err
		}
		if err := input.RefuseGNUSyntax(pattern); err != nil {
			return "", err
		}
		patterns[i] = "(?:" + pattern + ")"
	}
	expression := strings.Join(patterns, "|")
	if g.wholeLines {
		expression = "^(?:" + expression + ")$"
	} else if g.words {
		expression = `(?:^|[^\pL\p{Nd}\p{Nl}_])(?:` + expression + `)(?:$|[^\pL\p{Nd}\p{Nl}_])`
	}
	if g.ignoreCase {
		expression = "(?i)" + expression
	}
	return expression, nil
}

func (g *grep) show(line client.Line) error {
	hasContext, apart := g.query.ContextBefore > 0 || g.query.ContextAfter > 0, line.Apart || g.inGap
	if g.inGap = g.onlyGaps && line.Context; g.inGap {
		return nil
	}
	if hasContext && !g.json && g.key != "" && (apart || line.Key != g.key) {
		if err := g.out.printText("--", ""); err != nil {
			return err
		}
	}
	if line.Key != g.key {
		if err := g.endFile(); err != nil {
			return err
		}
		g.key, g.inFile = line.Key, 0
	}
	switch g.inFile++; {
	case g.counts || g.quiet:
		return nil
	case g.names && g.json:
		return g.printFile(0)
	case g.names:
		return g.out.printText(g.out.name(g.key), "")
	case g.json:
		return g.out.printJSON(line)
	}
	separator := ":"
	if line.Context {
		separator = "-"
	}
	before := g.label(separator)
	if g.offsets {
		before += fmt.Sprint(line.Offset, separator)
	}
	if err := g.out.printText(before, line.Text); err != nil || !line.Truncated {
		return err
	}
	return g.out.warn(g.key, fmt.Sprintf(`only the start of a long line is shown; "quarry tail --from %d" has all of it`, line.Offset))
}

func (g *grep) label(separator string) string {
	if g.noNames {
		return ""
	}
	return g.out.name(g.key) + separator
}

func (g *grep) endFile() error {
	switch {
	case !g.counts || g.inFile == 0:
		return nil
	case g.json:
		return g.printFile(g.inFile)
	}
	return g.out.printText(g.label(":"), fmt.Sprint(g.inFile))
}

func (g *grep) printFile(count int64) error {
	return json.NewEncoder(g.out).Encode(struct {
		Name  string `json:"name"`
		Key   string `json:"key"`
		Count int64  `json:"count,omitempty"`
	}{g.out.bucket + "/" + g.key, g.key, count})
}
