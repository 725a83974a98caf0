package testcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	shownLogLines   = 30
	shownCrashBytes = 8 << 10
)

var (
	crashLine = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|panic serving`)
	// Storage engines number their binary logs.
	numberedLog = regexp.MustCompile(`^[0-9a-f-]+\.log$`)
)

// Logs returns the end of every node's log.
func (c *Cluster) Logs() string {
	var report strings.Builder
	c.eachLog(func(name string, text []byte) {
		lines := slices.Collect(bytes.Lines(text))
		fmt.Fprintf(&report, "--- %s\n%s", name, bytes.Join(lines[max(0, len(lines)-shownLogLines):], nil))
	})
	return report.String()
}

// Log returns all that one node has logged.
func (c *Cluster) Log(node string) (log string) {
	c.eachLog(func(name string, text []byte) {
		if base := filepath.Base(name); base == node+".log" || base == node+"-restarted.log" {
			log += string(text)
		}
	})
	return log
}

// crashes returns the first race report or panic of each log.
func (c *Cluster) crashes() (err error) {
	c.eachLog(func(name string, text []byte) {
		if at := crashLine.FindIndex(text); at != nil {
			err = errors.Join(err, fmt.Errorf("%s:\n%s", name, text[at[0]:min(len(text), at[0]+shownCrashBytes)]))
		}
	})
	return err
}

func (c *Cluster) eachLog(visit func(name string, text []byte)) {
	_ = filepath.WalkDir(c.root, func(path string, _ fs.DirEntry, _ error) error {
		name := filepath.Base(path)
		if filepath.Ext(name) != ".log" || numberedLog.MatchString(name) {
			return nil
		}
		if text, err := os.ReadFile(path); err == nil {
			visit(strings.TrimPrefix(path, c.root+"/"), text)
		}
		return nil
	})
}
