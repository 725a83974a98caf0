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
// slabs, the commands in the Raft log, and the records in the key-value store.
const FormatVersion = 10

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
}

func (f format) String() string {
	return fmt.Sprintf("%s %q of cluster %q", f.Kind, f.Node, f.Cluster)
}

// Claim marks a new directory as one node's, or checks that a used one is.
func Claim(dir Dir, kind, clusterID, nodeName string) error {
	switch err := Check(dir, kind, clusterID, nodeName); {
	case errors.Is(err, fs.ErrNotExist):
		if err := writeFormat(dir, format{Version: FormatVersion, Kind: kind, Cluster: clusterID, Node: nodeName}); err != nil {
			return fmt.Errorf("write %s: %w", formatName, err)
		}
		return nil
	case err != nil:
		return err
	}
	// The file's writer may have died before this step.
	return dir.Sync()
}

// Check is Claim without any change. If the directory has no mark, the error is [fs.ErrNotExist].
func Check(dir Dir, kind, clusterID, nodeName string) error {
	wanted := format{Version: FormatVersion, Kind: kind, Cluster: clusterID, Node: nodeName}
	found, err := readFormat(dir)
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", formatName, err)
	case found.Version > FormatVersion:
		return fmt.Errorf("%w: it has format %d and this program knows %d; run the newer program",
			ErrNewerFormat, found.Version, FormatVersion)
	case found.Version > 0 && found.Version < FormatVersion:
		return fmt.Errorf("%w: it has format %d and this program reads only %d; run the program that wrote it",
			ErrOlderFormat, found.Version, FormatVersion)
	case found != wanted:
		return fmt.Errorf("%w: it holds %v, and this is %v; give this node its own directory or an empty one",
			ErrForeign, found, wanted)
	}
	return nil
}

// ClaimWhole is Claim for a directory in which the node takes every file for its own,
// and may delete it. It refuses one that has files and no mark.
func ClaimWhole(dir Dir, kind, clusterID, nodeName string) error {
	names, err := dir.List()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == draftName })
	if len(names) > 0 && !slices.Contains(names, formatName) {
		return fmt.Errorf("%w: it holds %s, and no %s says whose that is; move it away", ErrForeign, names[0], formatName)
	}
	return Claim(dir, kind, clusterID, nodeName)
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
	if err != nil {
		return err
	}
	return Replace(dir, formatName, append(text, '\n'))
}
