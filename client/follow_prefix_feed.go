package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// feedPause is the time between two questions to a prefix's feed. A cluster that has just restarted from before version 11 has none, and is listed with at least listPause between.
	feedPause, listPause = 200 * time.Millisecond, 500 * time.Millisecond
	// There a file counts as gone when goneAfter listings in a row have missed it, as one can during a rename.
	goneAfter = 4
)

var errFeedGap = fmt.Errorf("%w: files that have come and gone meanwhile may be missing, as the cluster no longer knows of them", io.ErrUnexpectedEOF)

type listedFile struct {
	Key            string    `json:"key"`
	Size           int64     `json:"size"`
	Modified       time.Time `json:"modified"`
	ID             string    `json:"file_id"`
	RewriteVersion int64     `json:"rewrite_version"`
	// Gone says that it has left the prefix. Unless it is only missing from listings, the rest is how it stood then.
	Gone    bool `json:"gone"`
	missing bool
}

// filesPage is a page of a listing or of the feed.
type filesPage struct {
	Files           []listedFile
	Next            string
	More, List, Gap bool
}

func (p *prefixFollower) ask(ctx context.Context, query string) (filesPage, error) {
	return decode[filesPage](ctx, p.client, p.client.File(p.bucket, "").request(http.MethodGet, query+"&prefix="+escape(p.prefix)))
}

// look notes a page of what has changed since the last look. Beside many busy files the feed always has more, so it does not wait for its end.
func (p *prefixFollower) look(ctx context.Context) error {
	page, err := p.ask(ctx, "changes&after="+p.cursor)
	if err != nil {
		return err
	}
	for _, l := range page.Files {
		p.note(l)
	}
	gap := page.Gap || page.Next == "" && p.cursor != ""
	p.cursor, p.more = page.Next, page.More
	if gap && p.looks >= firstLooks {
		p.send(ctx, followEvent{err: &FileError{p.prefix, errFeedGap}})
	}
	if page.List {
		if err := p.list(ctx); err != nil {
			return err
		}
	}
	if gap {
		p.noteMissing(1)
	} else if p.cursor == "" {
		p.noteMissing(goneAfter)
	}
	p.looks++
	return nil
}

func (p *prefixFollower) list(ctx context.Context) error {
	p.listings++
	seen := map[string]bool{}
	for after, more := "", true; more; more = after != "" {
		page, err := p.ask(ctx, "list&after="+escape(after))
		if after = page.Next; err != nil {
			return err
		}
		for _, l := range page.Files {
			if l.ID == "" && l.Size > 0 {
				return errors.New("the gateway is too old: its listing has no file ids")
			} else if l.ID != "" && !seen[l.ID] { // A link that the key may not use has no id.
				seen[l.ID] = true
				p.note(l)
			}
		}
	}
	return nil
}

// noteMissing takes the files for gone that so many listings in a row have not had.
func (p *prefixFollower) noteMissing(listings int) {
	for _, f := range p.files {
		if l := *f.listed.Load(); !l.Gone && p.listings-f.seenIn >= listings {
			l.Gone, l.missing = true, true
			p.note(l)
		}
	}
}

// keyOf returns the name that a file has now.
func (p *prefixFollower) keyOf(ctx context.Context, id string) (string, error) {
	page, err := p.ask(ctx, "list&file="+id)
	if err == nil && len(page.Files) == 0 {
		return "", errOutOfSight
	} else if err != nil {
		return "", err
	}
	return page.Files[0].Key, nil
}
