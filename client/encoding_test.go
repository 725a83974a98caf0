package client_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"net/http"
	"testing"

	"fernhill.example/quarry/client"
)

func TestEncodedFileIsReadAsItIsStored(t *testing.T) {
	// Unless it is told otherwise, this transport asks for gzip and then unzips what it gets.
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{Transport: &http.Transport{}})
	bucket := freshBucket(t, c)
	stored, log := c.File(bucket, "page"), c.File(bucket, "log")
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	must(zipper.Write([]byte("line\n")))
	must(0, zipper.Close())
	options := []client.WriteOption{
		client.WithContentEncoding("gzip"), client.WithContentType("text/plain"), client.WithCacheControl("no-store"), client.WithContentDisposition("inline"),
	}

	must(stored.Put(ctx, bytes.NewReader(zipped.Bytes()), options...))
	wantContent(t, stored, zipped.String())
	if info := must(stored.Stat(ctx)); info.ContentEncoding != "gzip" || info.ContentType != "text/plain" || info.CacheControl != "no-store" || info.ContentDisposition != "inline" {
		t.Errorf("the file is described as %+v", info)
	}

	results := c.AppendAll(ctx, []client.Append{
		{File: log, Data: []byte("first\n"), Options: options[1:]},
		{File: log, Data: zipped.Bytes(), Options: options},
		{File: stored, Data: zipped.Bytes(), Options: options},
	})
	if results[0].Err != nil || results[1].Err != nil || !errors.Is(results[2].Err, client.ErrEncodingConflict) {
		t.Errorf("the appends got %+v", results)
	}
	wantContent(t, log, "first\nline\n")
	if info := must(log.Stat(ctx)); info.ContentEncoding != "" || info.ContentType != "text/plain" {
		t.Errorf("the log is described as %+v", info)
	}
}

func TestAShipperThatMayOnlyAppendShipsEncodedData(t *testing.T) {
	cluster := sharedCluster(t)
	admin := connect(t, cluster, client.Options{})
	bucket, limited := freshBucket(t, admin), cluster
	limited.Token = must(admin.CreateKey(t.Context(), "shipper", client.Scope{Right: client.RightAppend, Buckets: []string{bucket}})).Token
	c := connect(t, limited, client.Options{})
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	must(zipper.Write([]byte("line\n")))
	must(0, zipper.Close())
	line := client.Append{File: c.File(bucket, "log"), Data: zipped.Bytes(), Options: []client.WriteOption{client.WithContentEncoding("gzip")}}
	if err := c.Shipper().AppendAll(t.Context(), []client.Append{line})[0].Err; err != nil {
		t.Fatal(err)
	}
	wantContent(t, admin.File(bucket, "log"), "line\n")
}
