package s3

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
)

// listing is what S3 defines a listing of some keys to be. A group is marked with a star.
func listing(keys []string, prefix, delimiter, after string) (items []string) {
	for _, key := range slices.Sorted(slices.Values(keys)) {
		rest, ok := strings.CutPrefix(key, prefix)
		mark := ""
		if i := strings.Index(rest, delimiter); ok && delimiter != "" && i >= 0 {
			key, mark = prefix+rest[:i]+delimiter, "*"
		}
		if ok && key > after && (mark == "" || !slices.Contains(items, key+mark)) {
			items = append(items, key+mark)
		}
	}
	return items
}

func inOrder(keys []string, groups []types.CommonPrefix) []string {
	for _, group := range groups {
		keys = append(keys, *group.Prefix+"*")
	}
	slices.Sort(keys) // The star sorts before all that keys are made of.
	return keys
}

func keysOf(objects []types.Object) (keys []string) {
	for _, object := range objects {
		keys = append(keys, *object.Key)
	}
	return keys
}

func TestListingsAgreeWithTheirDefinition(t *testing.T) {
	b, dice := newBucket(t), rand.New(rand.NewPCG(1, 2))
	word := func(least, most int) (text string) {
		for range least + dice.IntN(most-least+1) {
			text += []string{"a", "b", "/", "/", "0", "é"}[dice.IntN(6)]
		}
		return text
	}
	// Renamed files are known only to another shard, and deleted ones leave traces.
	var keys, uploads []string
	for i := range 300 {
		key := "k" + word(0, 5)
		if keys = slices.DeleteFunc(keys, func(k string) bool { return k == key }); i%2 == 0 {
			b.put(key, nil)
		} else {
			b.put("new", nil)
			must(b.RenameObject(t.Context(), &s3.RenameObjectInput{Bucket: b.name, Key: &key, RenameSource: new("new")}))(t)
		}
		if i%5 == 0 {
			must(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: &key}))(t)
			b.begin(key, "", "")
			uploads = append(uploads, key)
		} else {
			keys = append(keys, key)
		}
	}
	for range 60 {
		prefix, delimiter, after, limit := "k"+word(0, 1), word(0, 1)+word(0, dice.IntN(2)), "k"+word(0, 3), new(int32(1+dice.IntN(40)))
		if dice.IntN(2) == 0 {
			after = ""
		}
		what := fmt.Sprintf("prefix %q, delimiter %q, after %q, by %d", prefix, delimiter, after, *limit)
		var byToken, byMarker, ofUploads []string
		pages := s3.NewListObjectsV2Paginator(b, &s3.ListObjectsV2Input{Bucket: b.name, Prefix: &prefix, Delimiter: &delimiter, StartAfter: &after, MaxKeys: limit})
		for pages.HasMorePages() {
			page := must(pages.NextPage(t.Context()))(t)
			equal(t, "whether a page is as full as it should be", *page.KeyCount == *limit || *page.KeyCount < *limit && !*page.IsTruncated, true)
			byToken = append(byToken, inOrder(keysOf(page.Contents), page.CommonPrefixes)...)
		}
		for marker := &after; marker != nil; {
			page := must(b.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: b.name, Prefix: &prefix, Delimiter: &delimiter, Marker: marker, MaxKeys: limit}))(t)
			byMarker, marker = append(byMarker, inOrder(keysOf(page.Contents), page.CommonPrefixes)...), page.NextMarker
		}
		input := &s3.ListMultipartUploadsInput{Bucket: b.name, Prefix: &prefix, Delimiter: &delimiter, KeyMarker: &after, MaxUploads: new(*limit/8 + 1)}
		for more := true; more; {
			page := must(b.ListMultipartUploads(t.Context(), input))(t)
			var names []string
			for _, upload := range page.Uploads {
				names = append(names, *upload.Key)
			}
			ofUploads, more = append(ofUploads, inOrder(names, page.CommonPrefixes)...), aws.ToBool(page.IsTruncated)
			input.KeyMarker, input.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
		}
		equal(t, what, fmt.Sprint(byToken), fmt.Sprint(listing(keys, prefix, delimiter, after)))
		equal(t, what, fmt.Sprint(byMarker), fmt.Sprint(byToken))
		equal(t, "uploads, "+what, fmt.Sprint(ofUploads), fmt.Sprint(listing(uploads, prefix, delimiter, after)))
	}
}

func TestKeyThatXMLCannotCarryIsListed(t *testing.T) {
	b, key := newBucket(t), "a\x01 b+c%"
	b.put(key, nil)
	var listed []string
	for object := range b.minio().ListObjects(t.Context(), *b.name, minio.ListObjectsOptions{}) {
		listed = append(listed, must(object.Key, object.Err)(t))
	}
	equal(t, "the listing", fmt.Sprint(listed), fmt.Sprint([]string{key}))
}

// Put in as U+FFFD, it would name another object, and as a marker skip most of the rest.
func TestKeyThatXMLCannotCarryIsNeverListedAsAnother(t *testing.T) {
	b := newBucket(t)
	for _, key := range []string{"a\x01", "ab", "b\x01/c", "c\t\r\n\uFFFD"} {
		b.put(key, nil)
	}
	b.refused("InvalidArgument")(b.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: b.name, MaxKeys: new(int32(1))}))
	b.refused("InvalidArgument")(b.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new("b"), Delimiter: new("/")}))
	page := must(b.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new("c")}))(t)
	equal(t, "the listing", fmt.Sprint(keysOf(page.Contents)), "[c\t\r\n\uFFFD]")
}
