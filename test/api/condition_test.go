package api_test

import "testing"

func TestFailedConditionChangesNothing(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		stranger := file.Beside("-stranger").Put(tenBytes)
		stale := file.Put([]byte("9876543210"))
		before := file.Put(tenBytes)
		conditions := [][]string{
			{"If-Match: " + stale.Header.Get("ETag")},
			{`If-Match: "no such tag"`},
			{"Quarry-If-Size: 9"},
			{"Quarry-If-Size: 0"},
			{"Quarry-If-File-Id: " + stranger.Header.Get("Quarry-File-Id")},
			{"If-Match: " + before.Header.Get("ETag"), "Quarry-If-Size: 11"},
		}
		if w.name != "rename" && w.name != "link" { // there it is about the new name
			conditions = append(conditions, []string{"If-None-Match: *"})
		}
		for _, condition := range conditions {
			t.Log(condition)
			w.send(other, condition...).WantError(t, 412, "precondition_failed")
			wantUntouched(file, before)
		}
	})
}

func TestWritePassesConditionsThatHold(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, _ := begin(t)
		before := file.Put(tenBytes)
		w.send(file,
			"If-Match: "+before.Header.Get("ETag"),
			"Quarry-If-Size: 10",
			"Quarry-If-File-Id: "+before.Header.Get("Quarry-File-Id"),
		).Want(t, w.status)

		second := file.Beside("-second")
		second.Put(tenBytes)
		w.send(second, "If-Match: *").Want(t, w.status)
	})
}

func TestConditionsOnAMissingFile(t *testing.T) {
	file, _ := begin(t)
	gone := file.Put(tenBytes)
	file.Delete()
	for _, w := range writes[:2] {
		for _, condition := range []string{
			"If-Match: *",
			"If-Match: " + gone.Header.Get("ETag"),
			"Quarry-If-Size: 10",
			"Quarry-If-File-Id: " + gone.Header.Get("Quarry-File-Id"),
		} {
			w.send(file, condition).WantError(t, 412, "precondition_failed")
			file.WantMissing()
		}
		w.send(file.Beside(w.name), "If-None-Match: *").Want(t, 200)
	}
}

func TestFileIdConditionNoticesARotation(t *testing.T) {
	file, _ := begin(t)
	sameFile := "Quarry-If-File-Id: " + file.Append(tenBytes).Header.Get("Quarry-File-Id")
	file.Post("?rename=" + file.Beside(".1").Argument())
	file.Append(tenBytes)
	file.Do("POST", "?append", tenBytes, sameFile).WantError(t, 412, "precondition_failed")
	wantHeader(t, file.Beside(".1").Append(tenBytes, sameFile), "Quarry-Offset", "10")
}

func TestMissingFileHasSizeZero(t *testing.T) {
	file, _ := begin(t)
	file.Append(tenBytes, "Quarry-If-Size: 0")
}

func TestConditionsOnReads(t *testing.T) {
	file, _ := begin(t)
	stale := file.Put(nil).Header.Get("ETag")
	current := file.Put(tenBytes).Header.Get("ETag")
	for _, method := range []string{"GET", "HEAD"} {
		file.Do(method, "", nil, "If-Match: "+stale).Want(t, 412)
		file.Do(method, "", nil, "If-Match: "+stale+", "+current).Want(t, 200)
		file.Do(method, "", nil, "If-None-Match: "+current).Want(t, 304)
		file.Do(method, "", nil, "If-None-Match: "+stale).Want(t, 200)
		file.Do(method, "", nil, "Range: bytes=5-", "If-Range: "+current).Want(t, 206)
		file.Do(method, "", nil, "Range: bytes=5-", "If-Range: "+stale).Want(t, 200)
	}
}

func TestIfNoneMatchOnALinkIsAboutTheNewName(t *testing.T) {
	file, _ := begin(t)
	before, taken := file.Put(tenBytes), file.Beside("-taken")
	taken.Put(nil)
	file.Do("POST", "?link="+taken.Argument(), nil, "If-None-Match: *").WantError(t, 412, "precondition_failed")
	file.Do("POST", "?link="+taken.Argument(), nil).WantError(t, 409, "exists")
	wantUntouched(file, before)
	file.Post("?link="+file.Beside("-free").Argument(), "If-None-Match: *")
}

func TestConditionsOnFollowAndLayout(t *testing.T) {
	file, _ := begin(t)
	gone := file.Put(nil)
	file.Delete()
	current := file.Put(tenBytes).Header.Get("ETag")
	for _, query := range []string{"?layout", "?follow"} {
		file.Do("GET", query, nil, "Quarry-If-File-Id: "+gone.Header.Get("Quarry-File-Id")).WantError(t, 412, "precondition_failed")
		file.Do("GET", query, nil, "If-None-Match: W/"+current).Want(t, 304)
	}
	wantHeader(t, file.Do("GET", "?layout", nil, "If-Match: "+current).Want(t, 200), "Quarry-Extents", "1")
}

func TestAConditionOnTheTimeIsNotIgnored(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	file.Do("PUT", "", nil, "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT").WantError(t, 501, "not_implemented")
	wantUntouched(file, before)
}
