package api_test

import (
	"bytes"
	"fmt"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

const keyHeader = "Idempotency-Key: the-key"

func wantReplay(t *testing.T, repeat, first testcluster.Answer) {
	t.Helper()
	repeat.Want(t, first.Status).WantSameVersion(t, first).WantSame(t, first, "Quarry-Offset")
}

func TestRepeatGetsTheFirstAnswerAndChangesNothing(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		file.Put(tenBytes)
		first := w.send(file, keyHeader).Want(t, w.status)
		wantReplay(t, w.send(other, keyHeader), first)

		// Undo it, so that applying it again would show.
		file.Beside("-other").Do("DELETE", "", nil)
		file.Put(tenBytes)
		before := file.Post("?tier=hot")
		wantReplay(t, w.send(other, keyHeader), first)
		wantUntouched(file, before)
	})
}

func TestRepeatAfterADelete(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		file.Put(tenBytes)
		first := w.send(file, keyHeader).Want(t, w.status)
		file.Do("DELETE", "", nil)
		file.Beside("-other").Do("DELETE", "", nil)
		wantReplay(t, w.send(other, keyHeader), first)
		file.WantMissing()
		file.Beside("-other").WantMissing()
	})
}

func TestRepeatAcrossLogRotations(t *testing.T) {
	base, other := begin(t)
	for name := range spread {
		log := base.Beside(name)
		// The log is born elsewhere, so its entry is not in its name's shard.
		log.Beside(".new").Put(nil)
		log.Beside(".new").Post("?rename=" + log.Argument())
		first := log.Append([]byte("once"), keyHeader)
		for rotation := range 3 {
			log.Post("?rename=" + log.Beside(fmt.Sprint(".", rotation)).Argument())
			wantReplay(t, log.Via(other.Gateway).Append([]byte("once"), keyHeader), first)
			log.WantMissing()
			log.Append([]byte("fresh"))
			wantReplay(t, log.Append([]byte("once"), keyHeader), first)
			log.WantContent([]byte("fresh"))
		}
		log.Beside(".0").WantContent([]byte("once"))
	}
}

func TestRepeatAfterAnotherFileTookTheName(t *testing.T) {
	base, _ := begin(t)
	for name := range spread {
		log := base.Beside(name)
		first := log.Append([]byte("once"), keyHeader)
		log.Beside(".new").Put(tenBytes)
		log.Beside(".new").Post("?rename=" + log.Argument())
		wantReplay(t, log.Append([]byte("once"), keyHeader), first)
		log.WantContent(tenBytes)
	}
}

func TestRepeatAfterExpiry(t *testing.T) {
	file, other := begin(t)
	first := file.Append(tenBytes, keyHeader, "Quarry-TTL: 1")
	awaitExpiry(t, first)
	file.WantMissing()
	wantReplay(t, other.Append(tenBytes, keyHeader, "Quarry-TTL: 1"), first)
	file.WantMissing()
}

func TestRepeatPassesTheConditionThatItsFirstTryBroke(t *testing.T) {
	file, other := begin(t)
	first := file.Put(tenBytes, keyHeader, "If-None-Match: *")
	wantReplay(t, other.Put(tenBytes, keyHeader, "If-None-Match: *"), first)
}

func TestKeyWithAnotherBodyConflicts(t *testing.T) {
	file, other := begin(t)
	for _, size := range []int{10, 5 * mib} {
		for _, w := range writes[:3] {
			file, other := file.Beside(fmt.Sprint(w.name, size)), other.Beside(fmt.Sprint(w.name, size))
			file.Put(nil)
			body := testcluster.Content("first", size)
			first := file.Must(w.method, w.query, body, keyHeader)
			wantReplay(t, other.Must(w.method, w.query, body, keyHeader), first)
			body[size/2]++
			other.Do(w.method, w.query, body, keyHeader).WantError(t, 409, "idempotency_conflict")
			file.Head().WantSameVersion(t, first)
		}
	}
}

func TestKeyIsScopedToItsURL(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes, keyHeader)
	file.Append(tenBytes, keyHeader)
	file.Must("PATCH", "?offset=20", tenBytes, keyHeader)
	file.Must("PATCH", "?offset=30", tenBytes, keyHeader)
	file.WantContent(bytes.Repeat(tenBytes, 4))

	link := file.Beside("-link")
	file.Post("?link=" + link.Argument())
	wantHeader(t, link.Append(tenBytes, keyHeader), "Quarry-Offset", "40")
}

func TestAFailedConditionBindsItsRepeatsButDoesNotUseUpTheKey(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		file.Put([]byte("short"))
		w.send(file, keyHeader, "Quarry-If-Size: 10").WantError(t, 412, "precondition_failed")
		before := file.Put(tenBytes)
		w.send(other, keyHeader, "Quarry-If-Size: 10").WantError(t, 412, "precondition_failed")
		wantUntouched(file, before)
		w.send(file, keyHeader, "Quarry-If-Size: 10", "If-Match: *").Want(t, w.status)
	})
}

func TestAMissingFileOrATakenNameDoesNotUseUpTheKey(t *testing.T) {
	file, _ := begin(t)
	destination := file.Beside("-other")
	link := "?link=" + destination.Argument()
	file.Do("POST", link, nil, keyHeader).WantError(t, 404, "not_found")
	file.Put(tenBytes)
	destination.Put(nil)
	file.Do("POST", link, nil, keyHeader).WantError(t, 409, "exists")
	destination.Delete()
	file.Post(link, keyHeader)
	destination.WantContent(tenBytes)
}

func TestATakenDestinationBindsTheRepeats(t *testing.T) {
	base, _ := begin(t)
	for i := range spread {
		file, verb := base.Beside(i), []string{"?link=", "?rename="}[i%2]
		before, destination := file.Put(tenBytes), file.Beside("-other")
		destination.Put(nil)
		file.Do("POST", verb+destination.Argument(), nil, keyHeader, "If-None-Match: *").Want(t, 412)
		destination.Delete()
		file.Do("POST", verb+destination.Argument(), nil, keyHeader, "If-None-Match: *").Want(t, 412)
		wantUntouched(file, before)
		file.Post(verb+destination.Argument(), "Idempotency-Key: another", "If-None-Match: *")
	}
}

func TestAFailedConditionOnRulesBindsItsRepeats(t *testing.T) {
	t.Parallel()
	const path = "/v1/buckets/made-after-a-refusal"
	admin, rules := shared.Get(t).Admin(0), []byte(`{"rules": [{"prefix": "", "ttl_seconds": 60}]}`)
	admin.Do(t, "PUT", path, rules, keyHeader, "If-Match: *").Want(t, 412)
	admin.Do(t, "PUT", path, nil).Want(t, 200)
	etag := admin.Do(t, "GET", path, nil).Want(t, 200).Header.Get("ETag")
	admin.Do(t, "PUT", path, rules, keyHeader, "If-Match: *").Want(t, 412)
	admin.Do(t, "PUT", path, rules, keyHeader, "If-Match: "+etag).Want(t, 200)
}

func TestSimultaneousRepeatsApplyOnce(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		file.Put(tenBytes)
		answers := make([]testcluster.Answer, 8)
		testcluster.Concurrently(t, len(answers), len(answers), func(index int) (err error) {
			gateway := []testcluster.File{file, other}[index%2].Gateway
			answers[index], err = gateway.Persist(t.Context(), w.method, file.Path()+w.queryFor(file), []byte(w.body), append([]string{keyHeader}, w.headers...)...)
			return err
		})
		for _, answer := range answers {
			wantReplay(t, answer.Want(t, w.status), answers[0])
		}
		if w.changesContent() {
			file.Head().WantSameVersion(t, answers[0])
		}
	})
}

// The receipt lies in the file's shard, to which the name no longer leads.
func TestRepeatToAFormerNameOfAFileBornElsewhere(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		base, other := begin(t)
		for name := range spread {
			file := base.Beside(name)
			file.Beside("-born").Put(tenBytes)
			file.Beside("-born").Post("?rename=" + file.Argument())
			first := w.send(file, keyHeader).Want(t, w.status)
			file.Do("DELETE", "", nil)
			file.Beside("-other").Do("DELETE", "", nil)
			wantReplay(t, w.send(file.Via(other.Gateway), keyHeader), first)
			successor := file.Put(tenBytes, "If-None-Match: *")
			wantReplay(t, w.send(file, keyHeader), first)
			wantUntouched(file, successor)
		}
	})
}
