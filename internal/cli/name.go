package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/metadata/roster"
)

// withFiles runs work on each named file in turn, and stops at the first failure.
func (a *app) withFiles(cmd *cobra.Command, names []string, work func(client.File) error) error {
	return a.withClient(func(c *client.Client) error {
		files := make([]client.File, len(names))
		for i, name := range names {
			var err error
			if files[i], err = fileNamed(cmd.Context(), c, name); err != nil {
				return err
			}
		}
		for _, file := range files {
			if err := work(file); err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
		}
		return nil
	})
}

// forEachFile returns the RunE of a command that does the same to each file that its arguments name.
func (a *app) forEachFile(run func(*cobra.Command, client.File) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return a.withFiles(cmd, args, func(file client.File) error { return run(cmd, file) })
	}
}

// changeFile makes one change to a file, and reports the version that it made.
func (a *app) changeFile(cmd *cobra.Command, name string, change func(client.File) (client.Info, error)) error {
	return a.withFiles(cmd, []string{name}, func(file client.File) error {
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
		if strings.HasSuffix(names[0], "/") && strings.HasSuffix(names[1], "/") {
			return usagef("%s is a folder, and this takes single files", names[0])
		}
		from, fromErr := fileNamed(cmd.Context(), c, names[0])
		to, toErr := targetNamed(cmd.Context(), c, names[1], names[0])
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

// qualify begins a name with its bucket. One without a slash is a bucket if the cluster
// has one of that name, and otherwise a key in the default bucket. An access key that is
// not for such a bucket cannot learn which, and a guess would give the name another meaning than other keys do.
func qualify(ctx context.Context, c *client.Client, name string) (string, error) {
	if strings.Contains(name, "/") || name == "" {
		return name, nil
	} else if roster.CheckBucketName(name) != nil {
		return client.DefaultBucket + "/" + name, nil
	}
	switch err := c.CheckBucket(ctx, name); {
	case err == nil:
		return name + "/", nil
	case errors.Is(err, client.ErrNoSuchBucket):
		return client.DefaultBucket + "/" + name, nil
	case errors.Is(err, client.ErrForbidden):
		return "", &client.Error{Code: client.ErrForbidden, Message: fmt.Sprintf(
			"this key cannot tell whether %q is a bucket, so write BUCKET/KEY, as in %q", name, client.DefaultBucket+"/"+name)}
	default:
		return "", fmt.Errorf("%s: %w", name, err)
	}
}

// fileNamed resolves a name that the user gave for a file.
func fileNamed(ctx context.Context, c *client.Client, name string) (client.File, error) {
	full, err := qualify(ctx, c, name)
	if err != nil {
		return client.File{}, err
	}
	file, err := fileAt(c, full)
	if err == nil && strings.HasSuffix(full, "/") {
		err = checkEmptyFolder(ctx, c, full)
	}
	return file, err
}

// checkEmptyFolder refuses a folder's name where one file is meant. The verb would act on the folder's marker, if a mount or an
// S3 tool has left one, and would pass for having acted on its files. The marker of an empty folder is all there is.
func checkEmptyFolder(ctx context.Context, c *client.Client, name string) error {
	bucket, key, _ := strings.Cut(name, "/")
	for listed, err := range c.ListFolder(ctx, bucket, key) {
		if err != nil {
			return fmt.Errorf("%s is a folder's name, and its files cannot be listed: %w", name, err)
		} else if listed.Key != key {
			return usagef(`%s is a folder, and this takes single files: name each, as "quarry ls -r %[1]s" lists them. "rm -r" and "sync" take a folder`, name)
		}
	}
	return nil
}

// targetNamed is fileNamed for where source should go. A bucket, or a name that
// ends in a slash, is completed with the source's last part, as cp(1) does.
func targetNamed(ctx context.Context, c *client.Client, name, source string) (client.File, error) {
	full, err := qualify(ctx, c, name)
	if err != nil {
		return client.File{}, err
	}
	if strings.HasSuffix(full, "/") {
		if source == standardStream {
			return client.File{}, usagef("standard input needs a full NAME, as in %sKEY", full)
		}
		full += path.Base(source)
	}
	return fileAt(c, full)
}

// fileAt returns the file BUCKET/KEY.
func fileAt(c *client.Client, name string) (client.File, error) {
	switch bucket, key, qualified := strings.Cut(name, "/"); {
	case !qualified || bucket == "":
		return client.File{}, usagef("%.80q is not a file's name: write BUCKET/KEY", name)
	case key == "":
		return client.File{}, usagef("%s is a bucket: write %[1]s/KEY for a file in it, or %s/%[1]s for a file of that name", bucket, client.DefaultBucket)
	default:
		return c.File(bucket, key), nil
	}
}
