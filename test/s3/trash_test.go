package s3

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestWhatS3DeletesOrReplacesGoesThroughTheTrash(t *testing.T) {
	b, ctx := newBucket(t), t.Context()
	admin, trashPath, source := b.cluster.Admin(0), "/v1/trash/"+*b.name, new(*b.name+"/source")
	admin.Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"trash_seconds": 3600}`)).Want(t, 200)
	trashed := func(prefix string) []struct{ ID, Key string } {
		var page struct{ Files []struct{ ID, Key string } }
		admin.Do(t, "GET", trashPath+"?prefix="+prefix, nil).Want(t, 200).Decode(t, &page)
		return page.Files
	}
	remove := func(key *string) { must(b.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: key}))(t) }

	must(b.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: new("aborted"), UploadId: b.begin("aborted", "", "")}))(t)
	equal(t, "files in the trash", len(trashed("")), 0)
	for key, lose := range map[string]func(key *string){
		"deleted": remove,
		"bulk": func(key *string) {
			must(b.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}}))(t)
		},
		"put": func(key *string) { b.put(*key, []byte("new")) },
		"copy": func(key *string) {
			must(b.CopyObject(ctx, &s3.CopyObjectInput{Bucket: b.name, Key: key, CopySource: source}))(t)
		},
		"rename": func(key *string) {
			must(b.RenameObject(ctx, &s3.RenameObjectInput{Bucket: b.name, Key: key, RenameSource: new("source")}))(t)
		},
		"upload": func(key *string) {
			id := b.begin(*key, "", "")
			must(b.CompleteMultipartUpload(ctx, b.completion(*key, id, b.part(*key, id, 1, []byte("new"), ""))))(t)
		},
	} {
		b.put("source", []byte("new"))
		tag := *b.put(key, []byte(key)).ETag
		lose(&key)
		files := trashed(key)
		if len(files) != 1 {
			t.Fatalf("after %q the trash has %v", key, files)
		}
		admin.Do(t, "POST", trashPath+"/"+files[0].ID+"?restore="+*b.name+"/old-"+key, nil).Want(t, 200)
		equal(t, "the restored ETag", *b.want("old-"+key, []byte(key)).ETag, tag)
	}

	// A bucket neither takes its trash along, nor leaves it to the next of its name.
	for _, object := range must(b.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: b.name}))(t).Contents {
		remove(object.Key)
	}
	b.refused("BucketNotEmpty")(b.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: b.name}))
	for _, file := range trashed("") {
		admin.Do(t, "DELETE", trashPath+"/"+file.ID, nil).Want(t, 204)
	}
	must(b.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: b.name}))(t)
}
