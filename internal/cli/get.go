package cli

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) getCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "get NAME [LOCAL]",
		Short:             "Download one version of a file",
		Long:              "Download one version of a file. LOCAL appears only once it is whole.",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeEach(a.completeName, nil),
		RunE: func(cmd *cobra.Command, args []string) error {
			local := argumentOr(args, 1, ".")
			if info, err := os.Stat(local); err == nil && info.IsDir() {
				local = filepath.Join(local, path.Base(args[0]))
			}
			return a.withFiles(args[:1], func(file client.File) error {
				if local == standardStream {
					return copyRange(cmd, file, 0, toTheEnd)
				}
				info, err := download(cmd, file, local)
				if err != nil {
					return err
				}
				return a.print(cmd, namedInfo{file.String(), info}, nil)
			})
		},
	}
}

func download(cmd *cobra.Command, file client.File, local string) (client.Info, error) {
	ctx, cancel := untilSignal(cmd.Context())
	defer cancel()
	reader, err := file.Open(ctx)
	if err != nil {
		return client.Info{}, err
	}
	defer reader.Close()
	bar := transferProgress(cmd, file.String(), reader.Info().Size)
	defer bar.finish()
	return reader.Info(), replaceLocal(local, io.TeeReader(reader, bar))
}

// replaceLocal puts content at path, whole or not at all. A device, a pipe or a
// symbolic link is written through, since a rename would destroy it.
func replaceLocal(path string, content io.Reader) error {
	mode := os.FileMode(0o666)
	if info, err := os.Lstat(path); err == nil {
		if mode = info.Mode(); !mode.IsRegular() {
			return writeLocal(path, os.O_TRUNC, 0o666, content)
		}
	}
	partial := filepath.Join(filepath.Dir(path), ".quarry-"+rand.Text())
	defer os.Remove(partial)
	if err := writeLocal(partial, os.O_EXCL, mode, content); err != nil {
		return err
	}
	return os.Rename(partial, path)
}

func writeLocal(path string, flag int, mode os.FileMode, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
