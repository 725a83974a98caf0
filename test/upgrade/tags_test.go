package upgrade

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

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
