package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// FormatVersion numbers the layout of everything that a node keeps in its directory:
// slabs, the commands in the Raft log, and the records in the key-value store. It is the newest that this program knows.
const FormatVersion = 14

// OldestFormat is that of the first release. It and all later ones can be migrated.
const OldestFormat = 10

// MoveByCopying says what to do with a cluster that is older than that.
const MoveByCopying = `Nothing has changed. Such a cluster moves by copying:
  1. Run it with the program that wrote it.
  2. Start a new cluster with this program, on empty folders and other ports.
  3. Run "quarry --cluster NEW/cluster.json sync --from OLD/cluster.json".
  4. Stop the writers, run that again with "--overwrite --delete --quick", and send them to the new cluster`

const (
	formatName     = "FORMAT"
	draftName      = formatName + draftSuffix
	maxFormatBytes = 64 << 10
)

// The reasons for which Claim refuses a directory.
var (
	ErrNewerFormat = errors.New("the directory was written by a newer Quarry")
	ErrOlderFormat = errors.New("the directory was written by an older Quarry")
	ErrForeign     = errors.New("the directory is not this node's")
)

type format struct {
	Version int    `json:"version"`
	Kind    string `json:"kind"`
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
	// MigratingFrom is the format whose migrations have all been run, while that is not yet Version.
	MigratingFrom int `json:"migrating_from,omitempty"`
}

func (f format) String() string {
	return fmt.Sprintf("%s %q of cluster %q", f.Kind, f.Node, f.Cluster)
}

// Claim marks a new directory as one node's, or checks that a used one is and migrates it to the target format.
// One that is marked with a later format is migrated to that.
func Claim(dir Dir, target int, kind, clusterID, nodeName string, migrations ...Migration) error {
	switch found, err := checkFormat(dir, kind, clusterID, nodeName); {
	case errors.Is(err, fs.ErrNotExist):
		return writeFormat(dir, format{Version: target, Kind: kind, Cluster: clusterID, Node: nodeName})
	case err != nil:
		return err
	default:
		// The file's writer may have died before this step.
		if err := dir.Sync(); err != nil {
			return err
		}
		target = max(target, found.Version)
		err := migrate(dir, found, target, migrations)
		if IsFull(err) && lacksOnlyItsMark(found, target, migrations) {
			return nil // A full node must start, as only it can make room.
		}
		return err
	}
}

// Check is Claim without any change. If the directory has no mark, the error is [fs.ErrNotExist].
func Check(dir Dir, kind, clusterID, nodeName string) error {
	_, err := checkFormat(dir, kind, clusterID, nodeName)
	return err
}

func checkFormat(dir Dir, kind, clusterID, nodeName string) (format, error) {
	found, err := readFormat(dir)
	owner, wanted := format{Kind: found.Kind, Cluster: found.Cluster, Node: found.Node}, format{Kind: kind, Cluster: clusterID, Node: nodeName}
	switch {
	case err != nil:
		return found, fmt.Errorf("read %s: %w", formatName, err)
	case found.Version > FormatVersion:
		return found, fmt.Errorf("%w: it has format %d and this program knows %d; run the newer program",
			ErrNewerFormat, found.Version, FormatVersion)
	case found.Version > 0 && found.Version < OldestFormat:
		return found, fmt.Errorf("%w: it has format %d and this program reads %d to %d. %s",
			ErrOlderFormat, found.Version, OldestFormat, FormatVersion, MoveByCopying)
	case found.Version <= 0 || owner != wanted:
		return found, fmt.Errorf("%w: it holds %v, and this is %v; give this node its own directory or an empty one",
			ErrForeign, found, wanted)
	}
	return found, nil
}

// ClaimWhole is Claim for a directory in which the node takes every file for its own,
// and may delete it. It refuses one that has files and no mark.
func ClaimWhole(dir Dir, target int, kind, clusterID, nodeName string, migrations ...Migration) error {
	if err := CheckWhole(dir, kind, clusterID, nodeName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return Claim(dir, target, kind, clusterID, nodeName, migrations...)
}

// CheckWhole is ClaimWhole without any change. If the directory is empty, the error is [fs.ErrNotExist].
func CheckWhole(dir Dir, kind, clusterID, nodeName string) error {
	names, err := dir.List()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == draftName })
	if len(names) > 0 && !slices.Contains(names, formatName) {
		return fmt.Errorf("%w: it holds %s, and no %s says whose that is; move it away", ErrForeign, names[0], formatName)
	}
	return Check(dir, kind, clusterID, nodeName)
}

func readFormat(dir Dir) (found format, err error) {
	file, err := dir.Open(formatName)
	if err != nil {
		return found, err
	}
	err = json.NewDecoder(io.NewSectionReader(file, 0, maxFormatBytes)).Decode(&found)
	return found, errors.Join(err, file.Close())
}

func writeFormat(dir Dir, wanted format) error {
	text, err := json.Marshal(wanted)
	if err == nil {
		err = Replace(dir, formatName, append(text, '\n'))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", formatName, err)
	}
	return nil
}
