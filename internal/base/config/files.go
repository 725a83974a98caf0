package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/input"
)

// privateDir is the mode of every directory that holds keys or tokens.
const privateDir = 0o700

// WriteJSON replaces a file atomically and durably. Only its owner can read it.
func WriteJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(content, '\n'))
}

// format is the first field of each file that this package reads.
type format struct {
	Kind    string `json:"kind"`
	Version int    `json:"version"`
}

const (
	formatVersion = 3
	nodeKind      = "Quarry node"
	authorityKind = "Quarry authority"
)

// nodeSettings and authoritySettings are the contents of node.json and authority.json.
type (
	nodeSettings struct {
		Format format `json:"format"`
		*Node
	}
	authoritySettings struct {
		Format format `json:"format"`
		*Authority
	}
)

// readJSON reads a file that may have been edited by hand. It looks at the format first, as the rest of a newer file may mean anything.
func readJSON(path, kind string, value interface{ validate() error }) error {
	content, err := input.ReadText(path)
	if err != nil {
		return err
	}
	var head struct{ Format format }
	switch err = json.Unmarshal(content, &head); {
	case err != nil:
		err = cmp.Or(input.JSON(content, value), err) // That names the line.
	case head.Format.Kind != kind:
		err = fmt.Errorf("it is not marked as a %s; if an older Quarry wrote it, run that", kind)
	case head.Format.Version > 0 && head.Format.Version < formatVersion:
		err = fmt.Errorf("it has format %d and this program reads only %d. %s", head.Format.Version, formatVersion, disk.MoveByCopying)
	case head.Format.Version != formatVersion:
		err = fmt.Errorf("it has format %d and this program reads only %d; run the program that wrote it", head.Format.Version, formatVersion)
	default:
		if err = input.JSON(content, value); err == nil {
			err = value.validate()
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
