package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// A reach is the keys that a typed name stands for:
//
//	cam1    one file
//	cam1/   a folder
//	cam1*   all keys that begin with cam1, and so cam10/ too
//
// The cluster knows only prefixes. So no verb that shares, grants, expires, replaces or deletes hands it a name as typed.
type reach struct {
	// key is the file's, or the prefix of all the keys.
	key     string
	oneFile bool
}

const anyRest = "*"

// reachOf reads what follows a name's bucket and slash. Nothing there is the whole bucket.
func reachOf(typed string) reach {
	key, starred := strings.CutSuffix(typed, anyRest)
	return reach{key: key, oneFile: !starred && !endsFolder(key)}
}

// cutReach reads BUCKET[/NAME].
func cutReach(argument string) (bucket string, _ reach, _ error) {
	bucket, typed, err := cutPrefix(argument)
	if err == nil && strings.HasSuffix(bucket, anyRest) {
		err = usagef("%.80q: a * cannot stand for a part of a bucket's name", argument)
	}
	return bucket, reachOf(typed), err
}

// isStarredFile reports whether a name that reads as a prefix is a file's very name. It then stands for that file alone,
// or a script that passes on names, such as those of uploads, could be led to a file's neighbours.
func isStarredFile(cmd *cobra.Command, name string, isFile func(name string) (bool, error)) (bool, error) {
	if !strings.HasSuffix(name, anyRest) {
		return false, nil
	}
	found, err := isFile(name)
	if found {
		warnf(cmd, "%q is the name of a file, so it stands for that file alone", name)
	}
	return found, err
}

func clusterHasFile(ctx context.Context, c *client.Client, name string) (bool, error) {
	bucket, key, _ := strings.Cut(name, "/")
	_, err := c.File(bucket, key).Stat(ctx)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoSuchBucket) {
		return false, nil
	}
	return err == nil, err
}

// prefix is for what the cluster keeps as a prefix, and so cannot limit to one file. The error quotes the name with what was typed before it.
func (r reach) prefix(before string) (string, error) {
	if name := before + r.key; r.oneFile {
		return "", usagef("%q is ambiguous: write %q for that folder, or %q for all names that begin so", name, name+"/", name+anyRest)
	}
	return r.key, nil
}

// spellPrefix shows a stored prefix as it must be typed.
func spellPrefix(prefix string) string {
	if endsFolder(prefix) {
		return prefix
	}
	return prefix + anyRest
}

func endsFolder(key string) bool { return key == "" || strings.HasSuffix(key, "/") }
