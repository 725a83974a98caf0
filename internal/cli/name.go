package cli

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// withFiles runs work on each named file in turn, and stops at the first failure.
func (a *app) withFiles(names []string, work func(client.File) error) error {
	return a.withClient(func(c *client.Client) error {
		for _, name := range names {
			file, err := fileNamed(c, name)
			if err != nil {
				return err
			}
			if err := work(file); err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
		}
		return nil
	})
}

// changeFile makes one change to a file, and reports the version that it made.
func (a *app) changeFile(cmd *cobra.Command, name string, change func(client.File) (client.Info, error)) error {
	return a.withFiles([]string{name}, func(file client.File) error {
		info, err := change(file)
		if err != nil {
			return err
		}
		return a.print(cmd, namedInfo{file.String(), info}, nil)
	})
}

// giveName runs a change that gives the file of the first name the second.
func (a *app) giveName(cmd *cobra.Command, names []string, change func(from, to client.File) (client.Info, error)) error {
	return a.withClient(func(c *client.Client) error {
		from, fromErr := fileNamed(c, names[0])
		to, toErr := fileNamed(c, inFolder(names[1], names[0]))
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		info, err := change(from, to)
		if err != nil {
			return fmt.Errorf("%s to %s: %w", from, to, err)
		}
		return a.print(cmd, namedInfo{to.String(), info}, nil)
	})
}

// inFolder completes a target that ends in a slash with the source's last part.
func inFolder(target, source string) string {
	if strings.HasSuffix(target, "/") {
		return target + path.Base(source)
	}
	return target
}

// fileNamed resolves BUCKET/KEY, or a KEY without a slash in the default bucket.
func fileNamed(c *client.Client, name string) (client.File, error) {
	bucket, key, qualified := strings.Cut(name, "/")
	if !qualified {
		bucket, key = client.DefaultBucket, name
	}
	if bucket == "" || key == "" {
		return client.File{}, usagef("%q is not a file's name: write BUCKET/KEY", name)
	}
	return c.File(bucket, key), nil
}
