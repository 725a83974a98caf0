package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/base/input"
)

const backupPlaceHelp = `A backup lies in a folder, or at s3://BUCKET/PREFIX in any S3 service. That needs
--s3-endpoint, $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, and takes $AWS_SESSION_TOKEN
and $AWS_REGION (default us-east-1).`

// backupPlace has the flags that say how to get at a backup.
type backupPlace struct{ endpoint, keyFile string }

func (p *backupPlace) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.endpoint, "s3-endpoint", "", "the S3 service's `URL` (default $AWS_ENDPOINT_URL_S3, then $AWS_ENDPOINT_URL)")
	// A key hides the backup from whoever can read its place. There is none by default, as a lost key loses the backup.
	// Give one for a place that others run. Its cost was not measured for journal/backup.md.
	cmd.Flags().StringVar(&p.keyFile, "key-file", "", "`path` of the secret key, from age-keygen, with which the backup is encrypted")
}

func variable(name string) string { return strings.TrimSpace(input.Name(os.Getenv(name))) }

func (p *backupPlace) store(place string) (store.Store, error) {
	scheme, location, isURL := strings.Cut(place, ":/")
	switch {
	case strings.TrimSpace(place) == "":
		return nil, usagef("the backup's place is empty")
	case !isURL || strings.Contains(scheme, "/"):
		if p.endpoint != "" {
			return nil, usagef("%.80q is a local folder, and --s3-endpoint goes with s3://BUCKET/PREFIX", place)
		}
		path, err := filepath.Abs(place)
		return store.Folder(path), err
	case !strings.EqualFold(scheme, "s3") || !strings.HasPrefix(location, "/"):
		return nil, usagef("a backup lies in a folder or at s3://BUCKET/PREFIX, not at %.80q", place)
	}
	service := store.Service{
		Endpoint: cmp.Or(p.endpoint, variable("AWS_ENDPOINT_URL_S3"), variable("AWS_ENDPOINT_URL")),
		Region:   cmp.Or(variable("AWS_REGION"), variable("AWS_DEFAULT_REGION"), "us-east-1"),

		AccessKey: variable("AWS_ACCESS_KEY_ID"), SecretKey: variable("AWS_SECRET_ACCESS_KEY"), SessionToken: variable("AWS_SESSION_TOKEN"),
	}
	if service.Endpoint == "" || service.AccessKey == "" || service.SecretKey == "" {
		return nil, usagef("%s needs --s3-endpoint, $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY", place)
	}
	s3, err := store.NewS3(service, location[1:])
	if err != nil {
		return nil, usageError{err}
	}
	return s3, nil
}

// resolve contacts nothing. The key is nil if there is none.
func (p *backupPlace) resolve(place string) (store.Store, *backup.Key, error) {
	s, err := p.store(place)
	if err != nil || p.keyFile == "" {
		return s, nil, err
	}
	text, err := input.ReadText(p.keyFile)
	if err != nil {
		return nil, nil, err
	}
	key, err := backup.ParseKey(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", p.keyFile, err)
	}
	return s, key, nil
}

func (p *backupPlace) open(ctx context.Context, place string) (*backup.Archive, error) {
	s, key, err := p.resolve(place)
	if err != nil {
		return nil, err
	}
	return backup.Open(ctx, s, key)
}

// archiveCommand completes a command whose one argument is a backup that exists.
func archiveCommand(cmd *cobra.Command, run func(*cobra.Command, *backup.Archive) error) *cobra.Command {
	place := new(backupPlace)
	place.addFlags(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		archive, err := place.open(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return run(cmd, archive)
	}
	return cmd
}

func warnf(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.ErrOrStderr(), "quarry: "+format+"\n", args...)
}
