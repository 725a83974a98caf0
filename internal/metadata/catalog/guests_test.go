package catalog

import "testing"

func TestALeftoverNameDoesNotGetRoundTheTrashOfAMovedFile(t *testing.T) {
	for _, steps := range [][][2]string{{{"put", "b/latest"}}, {{"delete", "c/g"}, {"delete", "b/latest"}}} {
		s := &script{harness: withRuledLog()}
		s.play("trash", "c", options{"for": "10h"})
		s.rebind(Verb_VERB_LINK, "b/f", "b/latest")
		s.rebind(Verb_VERB_RENAME, "b/f", "c/f")
		s.rebind(Verb_VERB_RENAME, "c/f", "c/g")
		for _, step := range steps {
			s.play(step[0], step[1], nil)
		}
		if got := s.play("trashed", "c/", nil); got != "c/g:0" {
			t.Errorf("after %v the trash has %s", steps, got)
		}
		checkTrash(t, s.view())
	}
}

func TestAGuestMovesNoBytesIntoAnotherQuota(t *testing.T) {
	s := &script{harness: withRuledLog()}
	s.change(&Change{Verb: Verb_VERB_TRUNCATE, Target: &Target{Name: "b/f"}, Offset: 100})
	s.rebind(Verb_VERB_LINK, "b/f", "c/f")
	s.rebind(Verb_VERB_LINK, "b/f", "d/f")
	s.play("delete", "b/f", nil)
	s.rebind(Verb_VERB_RENAME, "c/f", "c/g")
	if e, _ := s.file("c/g"); shareOf(e).bucket != "c" {
		t.Errorf("the file counts in %s", shareOf(e).bucket)
	}

	s.play("trash", "d", options{"for": "10h"})
	rules := s.view().rules.current().CloneVT()
	rules.Revision, rules.SettingsOf("d").QuotaBytes = rules.Revision+1, new(int64(1))
	s.do(&Command_AdoptRules{rules})
	s.do(&Command_SetFullBuckets{&FullBuckets{Buckets: []*FullBucket{{Bucket: "d", QuotaBytes: 1}}}})
	for _, verb := range []Verb{Verb_VERB_TRUNCATE, Verb_VERB_PUT} {
		if got := s.change(&Change{Verb: verb, Target: &Target{Name: "d/f"}}).Outcome; got != Outcome_OUTCOME_QUOTA_EXCEEDED {
			t.Errorf("%v into the trash of a full bucket ends with %v", verb, got)
		}
	}
}
