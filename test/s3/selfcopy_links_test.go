package s3

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestACopyOntoItselfInPartsKeepsTheLinksTogether(t *testing.T) {
	b := newBucket(t)
	b.put("log", []byte("one"))
	b.native("POST", "log?link="+*b.name+"/link", nil).Want(t, http.StatusOK)
	b.copyInParts("log", *b.name+"/log", "bytes=0-2")
	b.native("POST", "log?append", []byte("two")).Want(t, http.StatusOK)
	b.want("link", []byte("onetwo"))
}

func TestACopyInPartsOntoALinkedFileRelabelsIt(t *testing.T) {
	b, content := newBucket(t), random(5<<20+10)
	for i, names := range [][2]string{{"log", "log"}, {"log", "link"}, {"link", "log"}, {"link", "link"}} {
		folder := fmt.Sprint(i, "/")
		key := folder + names[1]
		b.native("POST", folder+"log?append", content).Want(t, http.StatusOK)
		b.native("POST", folder+"log?link="+*b.name+"/"+folder+"link", nil).Want(t, http.StatusOK)
		upload := &partialCopy{bucket: b, key: key, id: must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
			Bucket: b.name, Key: &key, StorageClass: types.StorageClassStandardIa, ContentType: new("text/plain"),
		}))(t).UploadId}
		upload.add(folder+names[0], "bytes=0-5242879", nil)
		upload.add(folder+names[0], "bytes=5242880-5242889", nil)
		done := must(upload.complete())(t)
		for _, name := range []string{"log", "link"} {
			got := b.want(folder+name, content)
			equal(t, "the labels of "+folder+name, fmt.Sprint(*got.ETag, *got.ContentType, got.StorageClass), fmt.Sprint(*done.ETag, "text/plain", types.StorageClassStandardIa))
		}
		b.refused("NoSuchUpload")(b.ListParts(t.Context(), &s3.ListPartsInput{Bucket: b.name, Key: &key, UploadId: upload.id}))

		b.native("POST", folder+"link?append", []byte("more")).Want(t, http.StatusOK)
		equal(t, "the ETag of a repeat", *must(upload.complete())(t).ETag, *done.ETag)
		got := b.want(folder+"log", append(content[:len(content):len(content)], "more"...))
		equal(t, "whether the append changed the ETag", *got.ETag != *done.ETag, true)
	}
}

func TestACopyInPartsThatChangesALinkedFileTakesOverOneName(t *testing.T) {
	b := newBucket(t)
	b.put("log", []byte("one"))
	b.native("POST", "log?link="+*b.name+"/link", nil).Want(t, http.StatusOK)
	b.copyInParts("log", *b.name+"/log", "bytes=1-2")
	b.want("log", []byte("ne"))
	b.want("link", []byte("one"))
}

// The key may not read the file, so another has copied the parts.
func TestAKeyForOneBucketRelabelsNoFileOfAnother(t *testing.T) {
	private := newBucket(t)
	public := newBucketIn(t, private.cluster)
	before := private.put("log", []byte("one")).ETag
	private.native("POST", "log?link="+*public.name+"/link", nil).Want(t, http.StatusOK)
	var key struct{ ID, Secret string }
	private.cluster.Admin(0).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "relabeller", "right": "write", "buckets": [%q]}`, *public.name)).
		Want(t, http.StatusOK).Decode(t, &key)
	guest := public.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })

	upload := public.beginPartialCopy("link")
	guest.refused("AccessDenied")(guest.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: public.name, Key: &upload.key, UploadId: upload.id, PartNumber: new(int32(1)), CopySource: new(*public.name + "/link"),
	}))
	upload.add("link", "bytes=0-2", nil)
	upload.bucket = guest
	must(upload.complete())(t)
	equal(t, "the ETag of the other bucket's file", *private.want("log", []byte("one")).ETag, *before)

	private.native("POST", "log?append", []byte("secret")).Want(t, http.StatusOK)
	guest.want("link", []byte("one"))
}

// That is how awscli changes the class of a large object.
func TestACopyOntoItselfInPartsHandsADeletedFileToNoBucket(t *testing.T) {
	private := newBucket(t)
	public := newBucketIn(t, private.cluster)
	private.put("log", []byte("one"))
	private.native("POST", "log?link="+*public.name+"/link", nil).Want(t, http.StatusOK)
	private.native("DELETE", "log", nil).Want(t, http.StatusNoContent)
	var key struct{ ID, Secret string }
	private.cluster.Admin(0).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "neighbour", "right": "read", "buckets": [%q]}`, *public.name)).
		Want(t, http.StatusOK).Decode(t, &key)
	guest := public.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })

	public.copyInParts("link", *public.name+"/link", "bytes=0-2")
	public.want("link", []byte("one"))
	guest.refused("AccessDenied")(guest.GetObject(t.Context(), &s3.GetObjectInput{Bucket: public.name, Key: new("link")}))
}
