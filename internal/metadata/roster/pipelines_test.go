package roster_test

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestOnlyAnEarlierProgramsFinishHasAllBucketsIgnorePipelines(t *testing.T) {
	before := founded(3, "abc", "abc")
	before.ClusterVersion = protocol.RefusedPipelines - 1
	for i := range roster.MaxBuckets - 1 {
		before.Buckets = append(before.Buckets, fmt.Sprintf("%s%05d", strings.Repeat("x", 58), i))
	}
	before.RuleSet = &entry.RuleSet{Revision: 7, Settings: []*entry.BucketSettings{{Bucket: roster.DefaultBucket, IngestKey: new("log")}}}
	restart := &roster.Command{Kind: &roster.Command_Node{Node: before.Node("meta-1").CloneVT()}, LeastVersion: protocol.RefusedPipelines, SkipsFinish: true}
	restart.GetNode().NewestVersion = present
	if restarted := before.Apply(restart); !restarted.Allows(protocol.RefusedPipelines) || restarted.RuleSet.SettingsOf(roster.DefaultBucket).GetIgnorePipelines() {
		t.Fatalf("a restart has led to version %d, with %v", restarted.ClusterVersion, restarted.RuleSet.SettingsOf(roster.DefaultBucket))
	}
	after := speaking(before, "meta-1", present).RuleSet
	for _, bucket := range before.Buckets {
		if !after.SettingsOf(bucket).GetIgnorePipelines() || before.RuleSet.SettingsOf(bucket).GetIgnorePipelines() {
			t.Fatalf("%s went from %v to %v", bucket, before.RuleSet.SettingsOf(bucket), after.SettingsOf(bucket))
		}
	}
	if after.Revision != 8 || after.SettingsOf(roster.DefaultBucket).GetIngestKey() != "log" {
		t.Errorf("revision %d has %v", after.Revision, after.SettingsOf(roster.DefaultBucket))
	}
	if !after.HasRoomFor(roster.DefaultBucket, &entry.BucketSettings{TrashSeconds: new(uint32(1))}) {
		t.Error("no room is left")
	}
	if first := speaking(founded(3, "abc", "abc"), "meta-1", present); first.RuleSet.SettingsOf(roster.DefaultBucket) != nil {
		t.Errorf("a new cluster has %v", first.RuleSet)
	}
}
