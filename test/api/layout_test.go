package api_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestLayoutCoversTheFileOnThreeStores(t *testing.T) {
	file, _ := begin(t)
	if file.Put(nil); file.Layout().Extents == nil {
		t.Error("the extents of an empty file are null, want an empty array")
	}
	size := len(file.AppendPieces(20, 100))
	layout := file.Layout()
	var end int64
	for _, extent := range layout.Extents {
		stores := slices.Compact(slices.Sorted(slices.Values(extent.Stores)))
		if extent.Offset != end || extent.Length <= 0 || extent.Chunk == "" || len(stores) != 3 || extent.Expires != nil {
			t.Fatalf("after byte %d: %+v", end, extent)
		}
		for _, store := range stores {
			if role := shared.Get(t).Node(store).Role; role != "store" {
				t.Fatalf("%s is a %s", store, role)
			}
		}
		end += extent.Length
	}
	if end != int64(size) || layout.Tier != "hot" || layout.Links != 1 || layout.Digest == "" {
		t.Fatalf("for %d bytes: %+v", size, layout)
	}
}

func TestDigestChangesWithEachInput(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		if w.name == "rename" || w.name == "delete" {
			return
		}
		file, other := begin(t)
		file.Put(tenBytes)
		before := file.Layout().Digest
		w.send(file).Want(t, 200)
		if other.Layout().Digest == before {
			t.Fatalf("the digest is still %s", before)
		}
	})
}

func TestRepackChangesOnlyThePieces(t *testing.T) {
	file, other := begin(t)
	file.Put(nil, anHour, fromModified)
	content := file.AppendPieces(300, kib)
	before := file.Head()
	file.Post("?repack").WantSameVersion(t, before)
	after := other.WantContent(content).WantSameVersion(t, before)
	if pieces := after.Int(t, "Quarry-Extents"); pieces != 1 || len(file.Layout().Extents) != 1 {
		t.Fatalf("%d pieces after a repack of 300 KiB", pieces)
	}
	file.Post("?repack").WantSameVersion(t, before)
	file.Append(tenBytes, "If-Match: "+before.Header.Get("ETag"))
}

func TestRepackOfAnEmptyFile(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(nil)
	file.Post("?repack").WantSameVersion(t, before)
}

func TestAppendsNeverRefuseARepack(t *testing.T) {
	file, other := begin(t)
	const records, recordBytes = 800, 100
	file.Put(nil)
	content := make([]byte, records*recordBytes)
	testcluster.Concurrently(t, 9, 9, func(worker int) error {
		for index := worker; index < records; index += 8 {
			if worker == 8 {
				answer, err := other.Gateway.Persist(t.Context(), "POST", other.Path()+"?repack", nil)
				if err = errors.Join(err, statusAmong(answer, 200)); err != nil {
					return err
				}
				continue
			}
			record := testcluster.Content(fmt.Sprint(index), recordBytes)
			offset, err := file.AppendOnce(t.Context(), record)
			if err != nil {
				return err
			}
			copy(content[offset:], record)
		}
		return nil
	})
	file.WantContent(content)
}
