package api_test

import (
	"context"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

func TestAFollowOutlivesARenameBetweenLinksOfItsFile(t *testing.T) {
	knownbug.Open(t, "follow-ends-as-deleted-for-a-live-name")
	file, _ := begin(t)
	other := file.Beside("-other")
	id := file.Append([]byte("one\n")).Header.Get("Quarry-File-Id")
	file.Post("?link=" + other.Argument())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	follow, err := file.Gateway.Open(ctx, "GET", file.Path()+"?follow&from=0", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer follow.Body.Close()
	line := make([]byte, 4)
	if _, err := io.ReadFull(follow.Body, line); err != nil {
		t.Fatal(err)
	}
	other.Post("?rename=" + file.Argument())
	time.Sleep(time.Second)
	wantHeader(t, file.Append([]byte("two\n")), "Quarry-File-Id", id) // The name never stopped leading to the file.
	if _, err := io.ReadFull(follow.Body, line); err != nil {
		t.Errorf("the follow ended as %q", follow.Trailer.Get("Quarry-Follow-End"))
	}
}
