//go:build tools

package shippers_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// There are more of them than a batch of syslog-ng holds, so no sound line can join its first.
func TestRejectedLinesHoldUpNoSoundOnes(t *testing.T) {
	withMessage := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k.field != "message" })
	forKinds(t, withMessage, func(t *testing.T, cluster *testcluster.Cluster, k kind) {
		cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+k.name, []byte(`{"ingest_key": "logs/app/{message}"}`)).Want(t, 200)
		s := k.start(t, newBalancer(t, cluster.Gateways), cluster.Token)
		tooLongForAKey := strings.Repeat("x", 1100) + "\n"
		_, err := io.WriteString(s.input, strings.Repeat(tooLongForAKey, 150))
		must(t, err)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if s.rejections.Load() == 0 {
				return fmt.Errorf("no line of %s has been rejected", s.name)
			}
			return nil
		})
		_, err = io.WriteString(s.input, "sound\n")
		must(t, err)
		testcluster.Eventually(t, testcluster.Timeout, func() error { return wantStored(t, cluster, s, "sound") })
	})
}

func TestRsyslogKeepsItsLinesUntilItsPipelineIsIgnored(t *testing.T) {
	rsyslog := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k.name != "rsyslog" })
	forKinds(t, rsyslog, func(t *testing.T, cluster *testcluster.Cluster, k kind) {
		k.edits = []string{`bulkmode="on"`, `bulkmode="on" pipelineName="geo"`}
		s := k.start(t, newBalancer(t, cluster.Gateways), cluster.Token)
		_, err := io.WriteString(s.input, "early\n")
		must(t, err)
		s.awaitFailures(t, 1)
		cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+k.name, []byte(`{"ignore_pipelines": true}`)).Want(t, 200)
		testcluster.Eventually(t, testcluster.Timeout, func() error { return wantStored(t, cluster, s, "early") })
	})
}

func wantStored(t *testing.T, cluster *testcluster.Cluster, s *shipper, want ...string) error {
	if stored := storedTexts(t, cluster.Gateway(0), s); !slices.Equal(stored, want) {
		return fmt.Errorf("%s has stored %q", s.name, stored)
	}
	return nil
}
