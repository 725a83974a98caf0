package restore

import (
	"reflect"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestEachFieldOfADescriptionIsComparedOrHasAReasonNotToBe(t *testing.T) {
	notCompared := map[string]string{
		"Names": "each name is placed", "GuestNames": "each name is placed", "Modified": "it is judged with the bytes", "Lifetime": "its fields are",
		"MD5": "the bytes decide it", "CreatedDoubt": "it changes only with Created", "ModifiedDoubt": "it changes only with Modified",
		"Named": "a new link must not have the file copied again", "TierSet": "nor must a request for the tier that it has",
	}
	then, texts := time.Unix(1000, 0), map[string]string{"a": "b"}
	file := File{Description: client.Description{
		GuestNames: []string{"other/a"}, RulingNames: []string{"other/a"}, RulingPresumed: true, TrashAs: "own/a", TrashAsGuest: true, Created: then, Modified: then.Add(time.Hour), Cold: true,
		Lifetime: client.Lifetime{At: then, TTL: 1, Slides: true, LeastLife: 2, Ruled: true, RuledAs: "own/b", SlidesAs: "own/c", Ingested: true, Retention: 3},
		Headers:  texts, Tags: texts, ETag: "a", Checksums: texts, Parts: []client.Parts{{Count: 1}},
	}}
	found := file.Description
	if !file.sameAttributes(&found) {
		t.Fatal("it differs from itself")
	}
	for _, fields := range []any{&found, &found.Lifetime} {
		for field, value := range reflect.ValueOf(fields).Elem().Fields() {
			found = file.Description
			if value.SetZero(); notCompared[field.Name] == "" && file.sameAttributes(&found) {
				t.Errorf("a copy without %s counts as equal", field.Name)
			}
		}
	}
}

func TestACopyMayOnlyLiveLongerByRules(t *testing.T) {
	file := File{Description: client.Description{Lifetime: client.Lifetime{TTL: 5, Slides: true, LeastLife: 9, Ruled: true}}}
	for life, want := range map[client.Lifetime]bool{
		{}: true, {TTL: 9, Slides: true}: true, {TTL: 5, Slides: true, LeastLife: 10}: true,
		{TTL: 100}: false, {TTL: 8, Slides: true}: false, {TTL: 4, Slides: true, LeastLife: 100}: false,
	} {
		life.Ruled = true
		if err := file.CheckCopy(&client.Description{Lifetime: life}); (err == nil) != want {
			t.Errorf("%+v: %v", life, err)
		}
	}
}
