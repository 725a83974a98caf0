package migrate

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/restore"
)

// ledger keeps on this host the notes that a cluster before protocol.Safeguards drops: see [client.Import].
// It also has those of the files that came in some other way, and were found equal.
// Each line of its file has the fingerprint of a copy under one name, and that copy's note.
// If it is lost or cannot be written, copies look like the work of clients, and are spared.
type ledger struct {
	path  string
	notes map[string]string
}

func readLedger(folder, cluster string) *ledger {
	l := &ledger{notes: map[string]string{}}
	if folder != "" {
		l.path = filepath.Join(folder, filepath.Base(cluster))
	}
	text, _ := os.ReadFile(l.path) // See above.
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			l.notes[fields[0]] = fields[1]
		}
	}
	return l
}

// fingerprint covers what an import keeps and only a client changes. No write of a client can repeat its times, which are in nanoseconds.
func fingerprint(name string, size int64, d *client.Description) string {
	text := fmt.Appendf(nil, "%q %q %q", name, d.Headers, d.Tags)
	text = fmt.Appendln(text, size, d.Created.UTC(), d.Modified.UTC(), d.Named.UTC(), d.TierSet.UTC())
	if life := d.Lifetime; !life.Ruled {
		text = fmt.Appendln(text, life.At.UTC(), life.TTL, life.Slides)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16])
}

// versionPrint is a fingerprint without the settings.
func versionPrint(name string, size int64, d *client.Description) string {
	return "v" + fingerprint(name, size, &client.Description{Created: d.Created, Modified: d.Modified, Named: d.Named})
}

// note comes before the files are put, so that a run which is killed leaves no copy without its note.
func (l *ledger) note(files []restore.File) error {
	return l.add(files, fingerprint)
}

// noteVersions comes once the files are known to be there. It serves isRelabelled.
func (l *ledger) noteVersions(files []restore.File) error {
	return l.add(files, versionPrint)
}

func (l *ledger) add(files []restore.File, keyOf func(string, int64, *client.Description) string) error {
	var lines []byte
	for i := range files {
		for _, name := range files[i].AllNames() {
			if key := keyOf(name, files[i].Size, &files[i].Description); l.notes[key] != files[i].CopyOf {
				l.notes[key] = files[i].CopyOf
				lines = fmt.Appendf(lines, "\n%s %s", key, files[i].CopyOf) // A line that was cut short spoils no other.
			}
		}
	}
	if lines == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(l.path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

// noteOf returns the note of a copy that nobody has changed, or nothing.
func (l *ledger) noteOf(found *client.Exported) (note string) {
	own := found.CopyOf
	if _, version := entry.SplitNote(own); version == entry.ChangedCopy || version == entry.RelabelledCopy {
		own = ""
	}
	if len(l.notes) == 0 {
		return own
	}
	for _, name := range found.AllNames() {
		if note = l.notes[fingerprint(name, found.Size, &found.Description)]; note == "" {
			return own
		}
	}
	return note
}

// isRelabelled reports whether a file is known as a copy from a cluster, whose settings a client has changed.
func (l *ledger) isRelabelled(found *client.Exported, cluster string) bool {
	wasCopied := func(name string) bool {
		return strings.HasPrefix(l.notes[versionPrint(name, found.Size, &found.Description)], cluster+"/")
	}
	return l.noteOf(found) == "" && (found.CopyOf == cluster+"/"+entry.RelabelledCopy || slices.ContainsFunc(found.AllNames(), wasCopied))
}
