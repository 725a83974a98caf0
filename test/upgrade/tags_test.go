package upgrade

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func s3Of(cluster *testcluster.Cluster) *s3.Client { return (&archive{Cluster: cluster}).s3() }

func tag(t *testing.T, cluster *testcluster.Cluster, key string) error {
	tags := &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}}
	_, err := s3Of(cluster).PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: new("default"), Key: &key, Tagging: tags})
	return err
}

func wantTag(t *testing.T, cluster *testcluster.Cluster, key string) {
	t.Helper()
	found, err := s3Of(cluster).GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: new("default"), Key: &key})
	if err != nil || len(found.TagSet) != 1 || *found.TagSet[0].Value != "b" {
		t.Errorf("the tags are %+v: %v", found, err)
	}
}

// wantTagsRefused tries each way of giving tags, in a cluster whose upgrade is unfinished. To remove them is allowed.
func wantTagsRefused(t *testing.T, cluster *testcluster.Cluster, key string) {
	t.Helper()
	door, ctx, in := s3Of(cluster), t.Context(), new("default")
	refused := func(_ any, err error) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), "quarry upgrade finish") {
			t.Errorf("a request with tags got %v", err)
		}
	}
	refused(nil, tag(t, cluster, key))
	refused(door.PutObject(ctx, &s3.PutObjectInput{Bucket: in, Key: &key, Tagging: new("a=b")}))
	refused(door.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: in, Key: &key, Tagging: new("a=b")}))
	if _, err := door.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: in, Key: &key}); err != nil {
		t.Error(err)
	}
	if _, err := door.CopyObject(ctx, &s3.CopyObjectInput{Bucket: in, Key: &key, CopySource: new("default/" + key), TaggingDirective: "REPLACE"}); err != nil {
		t.Error(err)
	}

	admin, err := client.New(client.Cluster{Gateways: cluster.Gateways, Token: cluster.Token, AdminToken: cluster.AdminToken}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	file := client.Import{Name: "default/imported", Size: 1}
	file.Created, file.Modified, file.Tags = time.Unix(1e9, 0), time.Unix(1e9, 0), map[string]string{"a": "b"}
	refused(admin.Import(ctx, file, func() io.Reader { return strings.NewReader("x") }))
	results, err := admin.ImportBatch(ctx, []client.Import{file}, [][]byte{{'x'}})
	if err != nil {
		t.Fatal(err)
	}
	refused(nil, results[0].Refusal)
}
