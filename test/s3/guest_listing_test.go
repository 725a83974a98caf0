package s3

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/test/knownbug"
)

func TestAListingTellsNothingOfTheContentBehindAGuestLink(t *testing.T) {
	knownbug.Open(t, "link-shows-md5-of-other-bucket")
	private := newBucket(t)
	public := newBucketIn(t, private.cluster)
	private.put("pin", []byte("0000"))
	private.native("POST", "pin?link="+*public.name+"/link", nil).Want(t, 200)
	private.put("pin", []byte("4711"))

	var key struct{ ID, Secret string }
	private.cluster.Admin(0).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "guest", "right": "read", "buckets": [%q]}`, *public.name)).Want(t, 200).Decode(t, &key)
	guest := public.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })
	guest.refused("AccessDenied")(guest.GetObject(t.Context(), &s3.GetObjectInput{Bucket: public.name, Key: new("link")}))

	listed := must(guest.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: public.name}))(t).Contents[0]
	for pin := range 10_000 {
		if guess := fmt.Appendf(nil, "%04d", pin); listed.ETag != nil && *listed.ETag == fmt.Sprintf(`"%x"`, md5.Sum(guess)) {
			t.Fatalf("the key may not read the file, but the listing's ETag %s shows that it holds %s", *listed.ETag, guess)
		}
	}
}
