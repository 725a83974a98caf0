package migrate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
)

// Source is the cluster that is copied. None of its files and buckets is changed.
type Source struct {
	client    *client.Client
	buckets   []string
	documents map[string]json.RawMessage
	readings  map[string]client.BucketReading
	rules     *entry.RuleSet
	version   uint32
	// A cluster without exports shows no id, so one is derived. It has what is needed to do without them.
	id          string
	earlier     *earlierRelease
	whereabouts whereabouts
}

// original is a version of one of the source's files.
type original struct {
	client.Description
	// version tells apart the contents of one id and size.
	id, version string
	size        int64
	times       []byte
	// holes are left out of what is read.
	holes []client.ByteRange
	links int
	// listed are the names under which it has been found so far.
	listed []string
	// ownExpiry is set if it is not known what the expiry counts from.
	ownExpiry bool
	// owner is the bucket that it belongs to, or nothing if only guest links are known.
	owner string
	// err says why it cannot be copied. Nothing but listed need be set then.
	err error
}

// join adds what an earlier look has found of the same file under other names.
func (o *original) join(earlier *original) {
	o.listed, o.owner = slices.Concat(earlier.listed, o.listed), cmp.Or(o.owner, earlier.owner)
}

// fromSource tells the operator which of the two clusters an error is about.
func fromSource(err error) error {
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	return nil
}

// Open finds out a cluster's release, and reads its buckets. It needs the admin token.
func Open(ctx context.Context, cluster client.Cluster, options client.Options) (*Source, error) {
	c, err := client.New(cluster, options)
	if err != nil {
		return nil, fromSource(err)
	}
	s := &Source{client: c, documents: map[string]json.RawMessage{}, readings: map[string]client.BucketReading{}}
	if err := s.survey(ctx, cluster, options); err != nil {
		s.Close()
		return nil, fromSource(err)
	}
	return s, nil
}

func (s *Source) survey(ctx context.Context, cluster client.Cluster, options client.Options) (err error) {
	if s.buckets, err = s.client.Buckets(ctx); errors.Is(err, client.ErrNotFound) { // Only the status of an earlier release has them.
		var status client.Status
		status, err = s.client.Status(ctx)
		s.buckets = status.Buckets
	}
	for _, bucket := range s.buckets {
		if err == nil {
			s.readings[bucket], err = s.client.ReadBucket(ctx, bucket)
			s.documents[bucket] = s.readings[bucket].Document
		}
	}
	if err != nil {
		return err
	}
	if s.rules, err = copying.RulesOf(s.documents); err != nil {
		return err
	}
	identity, err := s.client.Identity(ctx)
	if s.id, s.version = identity.ID, identity.Version; errors.Is(err, client.ErrNotFound) {
		key := sha256.Sum256([]byte("the id of a cluster " + cluster.S3.SecretKey)) // It was made at random for that cluster.
		s.id = hex.EncodeToString(key[:8])
		if s.earlier, err = newEarlierRelease(s.client, cluster, options, s.rules); err == nil {
			err = s.earlier.revokeLeftovers(ctx)
		}
	}
	return err
}

// Close drops the idle connections.
func (s *Source) Close() {
	if s.client.Close(); s.earlier != nil {
		s.earlier.s3.http.CloseIdleConnections()
	}
}

func (s *Source) exports() bool { return s.earlier == nil }

// MayHideFiles reports whether a run may end without a word about a file that has existed throughout: see [ErrWriters].
func (s *Source) MayHideFiles(options Options) bool { return !s.exports() && !options.WritersStopped }

// pages yields the names of all buckets.
func (s *Source) pages(ctx context.Context) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for _, bucket := range s.buckets {
			for after, more := "", true; more; more = after != "" {
				page, err := s.client.ListPage(ctx, bucket, "", after, pageNames)
				names := make([]string, len(page.Files))
				for i, file := range page.Files {
					names[i] = bucket + "/" + file.Key
				}
				if (len(names) > 0 || err != nil) && !yield(names, err) || err != nil {
					return
				}
				after = page.Next
			}
		}
	}
}

// describe returns what each name has now, which is nil if it has gone.
func (s *Source) describe(ctx context.Context, names []string) ([]*original, error) {
	found := make([]*original, len(names))
	if !s.exports() {
		err := each(ctx, len(names), func(ctx context.Context, i int) (err error) {
			if found[i], err = s.earlier.describe(ctx, names[i]); errors.Is(err, client.ErrNotFound) {
				return nil
			} else if errors.Is(err, errRestless) {
				found[i], err = &original{listed: names[i : i+1 : i+1], err: err}, nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		return found, s.earlier.findOwners(ctx, found)
	}
	exported, err := describeAll(ctx, s.client, names, client.Wanted{AllTimes: true})
	for i, file := range exported {
		switch listed := names[i : i+1 : i+1]; {
		case file == nil:
		case file.Refusal == nil:
			found[i] = &original{Description: file.Description, id: strconv.FormatUint(file.FileID, 10), size: file.Size, times: file.Times, links: len(file.AllNames()), listed: listed}
			found[i].version = strconv.FormatUint(file.RewriteVersion, 10)
			if len(file.Names) > 0 {
				found[i].owner = entry.BucketOf(file.Names[0])
			}
		case !errors.Is(file.Refusal, client.ErrNotFound):
			found[i] = &original{listed: listed, err: fromSource(file.Refusal)}
		}
	}
	return found, err
}

// describeAll is an export without bytes.
func describeAll(ctx context.Context, c *client.Client, names []string, like client.Wanted) (all []*client.Exported, _ error) {
	for some := range slices.Chunk(names, client.MaxExported) {
		wanted := make([]client.Wanted, len(some))
		for i, name := range some {
			wanted[i] = client.Wanted{Name: name, SkipBytes: true, AllTimes: like.AllTimes}
		}
		err := c.ExportAll(ctx, wanted, func(file *client.Exported, _ io.Reader) error {
			all = append(all, file)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// open reads the bytes that a file had when it was described. If an earlier release has rewritten it since,
// they may be another version's. So nothing counts as copied before it is verified.
func (s *Source) open(ctx context.Context, file *original) (io.ReadCloser, error) {
	if file.size == 0 {
		return http.NoBody, nil
	} else if file.holes != nil {
		return s.openAroundHoles(ctx, file), nil
	}
	return s.openRange(ctx, file, client.ByteRange{Length: file.size})
}

func (s *Source) openRange(ctx context.Context, file *original, part client.ByteRange) (io.ReadCloser, error) {
	reader, err := copying.FileOf(s.client, file.listed[0]).OpenRange(ctx, part.Offset, part.Length)
	if err != nil {
		return nil, err
	}
	if !s.holds(reader.Info(), file) {
		return nil, errors.Join(client.ErrChanged, reader.Close())
	}
	if !s.exports() { // Another version's bytes must not get a name that was removed before they were written.
		if lost, err := s.lostNames(ctx, file, file.listed[1:]); err != nil || len(lost) > 0 {
			return nil, errors.Join(cmp.Or(err, client.ErrChanged), reader.Close())
		}
	}
	return reader, nil
}

// holds reports whether a version begins with the bytes that were described, as far as the release shows that.
func (s *Source) holds(info client.Info, file *original) bool {
	return info.FileID == file.id && info.Size >= file.size && (!s.exports() || strconv.FormatInt(info.RewriteVersion, 10) == file.version)
}
