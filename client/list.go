package client

import (
	"context"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"unicode"
)

const (
	pageSize = 1000
	// longestKey also bounds what a page starts after.
	longestKey = 1024
)

// Entry is one line of a listing.
type Entry struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// Folder marks a key that ends in "/" and stands for all keys that begin with it.
	Folder bool `json:"folder,omitempty"`
}

// Page is a part of a listing.
type Page struct {
	Files []Entry `json:"files"`
	// Next is where the following page starts after, or "" at the end.
	Next string `json:"next"`
}

// ListPage returns at most limit of the keys that begin with prefix and sort after after.
func (c *Client) ListPage(ctx context.Context, bucket, prefix, after string, limit int) (Page, error) {
	query := "list&prefix=" + escape(prefix) + "&after=" + escape(after) + "&limit=" + strconv.Itoa(limit)
	return decode[Page](ctx, c, c.File(bucket, "").request(http.MethodGet, query))
}

// List yields the files whose keys begin with prefix, in key order. An error ends it.
func (c *Client) List(ctx context.Context, bucket, prefix string) iter.Seq2[Entry, error] {
	return c.walk(ctx, bucket, prefix, func(entry Entry) Entry { return entry })
}

// ListFolder is List with the keys that have a "/" beyond the prefix folded
// into one entry for each folder. A large folder costs no more than one page.
func (c *Client) ListFolder(ctx context.Context, bucket, prefix string) iter.Seq2[Entry, error] {
	return c.walk(ctx, bucket, prefix, func(entry Entry) Entry {
		if folder, _, nested := strings.Cut(strings.TrimPrefix(entry.Key, prefix), "/"); nested {
			return Entry{Key: prefix + folder + "/", Folder: true}
		}
		return entry
	})
}

func (c *Client) walk(ctx context.Context, bucket, prefix string, fold func(Entry) Entry) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var last Entry
		for after := ""; ; {
			page, err := c.ListPage(ctx, bucket, prefix, after, pageSize)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, file := range page.Files {
				if entry := fold(file); entry != last {
					if last = entry; !yield(entry, nil) {
						return
					}
				}
			}
			if after = page.Next; after == "" {
				return
			}
			if last.Folder {
				// If that character is cut, its first bytes still sort after all that would fit.
				end := last.Key + string(unicode.MaxRune)
				after = max(after, end[:min(len(end), longestKey)])
			}
		}
	}
}
