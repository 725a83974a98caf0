package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) auditCommand() *cobra.Command {
	var to, verify string
	var off bool
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Record who deletes, replaces or administers what",
		Long: `The audit trail has a JSON line under BUCKET/audit/ for each admin request, for each
request that deletes, replaces, overwrites, truncates, links or renames a file or sets
its expiry, and for each refusal. No such change takes effect before its line is saved.
Without a flag this shows whether the trail is on.

Each line has a seal. --verify gives exit code 8 if one is forged or out of its place.`,
		Example: `  quarry bucket create trail
  quarry audit --to trail
  quarry grep logs/app.log trail/audit/
  quarry audit --verify trail`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) (err error) {
			bucket := strings.TrimSuffix(to, "/")
			switch {
			case verify != "":
				return a.verifyAudit(cmd, c, verify)
			case off:
				err = c.StopAudit(cmd.Context())
			case to != "":
				err = c.StartAudit(cmd.Context(), bucket)
			default:
				bucket, err = c.AuditBucket(cmd.Context())
			}
			if err != nil {
				return err
			}
			return a.print(cmd, map[string]any{"on": bucket != "", "bucket": bucket}, func(w io.Writer) {
				if bucket == "" {
					fmt.Fprintln(w, "The audit trail is off.")
				} else {
					fmt.Fprintf(w, "The audit trail goes to %s/%s\n", bucket, client.AuditFolder)
				}
			})
		}),
	}
	cmd.Flags().StringVar(&to, "to", "", "turn the trail on, in this `BUCKET`")
	cmd.Flags().BoolVar(&off, "off", false, "turn it off")
	cmd.Flags().StringVar(&verify, "verify", "", "check the seals of the trail in a `BUCKET`, or under BUCKET/PREFIX")
	cmd.MarkFlagsMutuallyExclusive("to", "off", "verify")
	return cmd
}

func (a *app) verifyAudit(cmd *cobra.Command, c *client.Client, place string) error {
	type hurtFile struct {
		Name string `json:"name"`
		client.AuditVerdict
	}
	report := struct {
		Files    int64      `json:"files"`
		Lines    int64      `json:"lines"`
		Unsealed []hurtFile `json:"unsealed"`
	}{Unsealed: []hurtFile{}}
	bucket, prefix, _ := strings.Cut(place, "/")
	if prefix == "" {
		prefix = client.AuditFolder
	}
	for listed, err := range c.List(cmd.Context(), bucket, prefix) {
		if err != nil {
			return err
		}
		file := c.File(bucket, listed.Key)
		verdict, err := file.VerifyAudit(cmd.Context())
		if errors.Is(err, client.ErrNotFound) {
			continue // It has expired meanwhile.
		} else if err != nil {
			return fmt.Errorf("%q: %w", file, err)
		}
		if report.Files, report.Lines = report.Files+1, report.Lines+verdict.Lines; verdict.Unsealed > 0 {
			report.Unsealed = append(report.Unsealed, hurtFile{file.String(), verdict})
		}
	}
	if report.Files == 0 {
		return fmt.Errorf("%w: there is no file under %s/%s", client.ErrNotFound, bucket, prefix)
	}
	err := a.print(cmd, report, func(w io.Writer) {
		for _, file := range report.Unsealed {
			fmt.Fprintf(w, "%q: %d of %d lines lack their seals, the first is line %d\n", file.Name, file.Unsealed, file.Lines, file.FirstUnsealed)
		}
		fmt.Fprintf(w, "files\t%d\nlines\t%d\nfiles with unsealed lines\t%d\n", report.Files, report.Lines, len(report.Unsealed))
	})
	if err == nil && len(report.Unsealed) > 0 {
		return errUnhealthy
	}
	return err
}
