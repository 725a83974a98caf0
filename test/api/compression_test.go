package api_test

import (
	"fmt"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestRepackCompressesTextAndNoReaderCanTell(t *testing.T) {
	file, other := begin(t)
	content := testcluster.Text(file.Key, 3*mib)
	before := file.Put(content)
	file.Post("?repack").WantSameVersion(t, before)
	if extents := file.Layout().Extents; len(extents) != 1 || extents[0].Encoding != "zstd" || extents[0].Length != 3*mib || extents[0].StoredLength > mib {
		t.Fatalf("text is stored as %+v", extents)
	}
	other.WantContent(content).WantSameVersion(t, before)

	file.Must("PATCH", fmt.Sprint("?offset=", 256*kib-5), tenBytes)
	file.Post(fmt.Sprint("?truncate=", 2*mib+1))
	file.Append(tenBytes)
	content = slices.Concat(content[:256*kib-5], tenBytes, content[256*kib+5:2*mib+1], tenBytes)
	other.WantContent(content)
	for _, from := range []int{0, 256*kib - 10, mib - 1, 2*mib - 10} {
		other.Do("GET", "", nil, fmt.Sprintf("Range: bytes=%d-%d", from, from+19)).Want(t, 206).WantBody(t, content[from:from+20])
	}
}

func TestRepackLeavesALargeUploadOfNoiseWhereItIs(t *testing.T) {
	file, _ := begin(t)
	file.Put(testcluster.Content(file.Key, 3*mib))
	before := file.Layout().Extents[0]
	file.Post("?repack")
	if after := file.Layout().Extents[0]; after.Chunk != before.Chunk || after.Encoding != "plain" || after.StoredLength != 3*mib {
		t.Fatalf("%+v has become %+v", before, after)
	}
}
