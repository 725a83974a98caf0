package api_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestRangeForms(t *testing.T) {
	file, _ := begin(t)
	file.Append(tenBytes[:4])
	version := file.Append(tenBytes[4:])
	for form, want := range map[string][2]int{
		"0-0": {0, 0}, "0-9": {0, 9}, "2-6": {2, 6}, "4-4": {4, 4}, "9-9": {9, 9},
		"7-": {7, 9}, "0-": {0, 9}, "8-1000": {8, 9}, "8-9223372036854775807": {8, 9},
		"-3": {7, 9}, "-10": {0, 9}, "-1000": {0, 9},
	} {
		part := tenBytes[want[0] : want[1]+1]
		get := file.Do("GET", "", nil, "Range: bytes="+form).Want(t, 206).WantBody(t, part).WantSameVersion(t, version)
		wantHeader(t, get, "Content-Range", fmt.Sprintf("bytes %d-%d/10", want[0], want[1]))
		wantHeader(t, get, "Content-Length", fmt.Sprint(len(part)))
		file.Do("HEAD", "", nil, "Range: bytes="+form).Want(t, 206).WantSame(t, get, "Content-Range", "Content-Length")
	}
}

func TestRangeOutsideTheFile(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	for _, form := range []string{"10-", "10-20", "1000-", "-0"} {
		answer := file.Do("GET", "", nil, "Range: bytes="+form)
		answer.WantError(t, 416, "range_not_satisfiable")
		wantHeader(t, answer, "Content-Range", "bytes */10")
	}
	file.Put(nil)
	file.Do("GET", "", nil, "Range: bytes=0-").WantError(t, 416, "range_not_satisfiable")
}

// HTTP lets a server refuse or ignore these. It must not pass off a part as the answer.
func TestRangeThatIsNotOneSpan(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	for _, form := range []string{"bytes=0-1,4-5", "bytes=5-2", "bytes=a-b", "bytes=", "bytes=-", "bytes=--1", "lines=1-2"} {
		answer := file.Do("GET", "", nil, "Range: "+form)
		if answer.Status == 200 {
			answer.WantBody(t, tenBytes)
		} else if err := statusAmong(answer, 400, 416, 501); err != nil {
			t.Errorf("%s: %v", form, err)
		}
	}
}

func TestRandomWritesAndRangesMatchASlice(t *testing.T) {
	file, other := begin(t)
	random := rand.New(rand.NewPCG(1, 2))
	var model []byte
	resize := func(size int) {
		model = append(model[:min(size, len(model))], make([]byte, max(0, size-len(model)))...)
	}
	file.Put(nil)
	for step := range 200 {
		body := testcluster.Content(fmt.Sprint(step), 1+random.IntN(1<<random.IntN(19)))
		at := random.IntN(len(model) + 1000)
		switch random.IntN(10) {
		case 0:
			file.Post(fmt.Sprint("?truncate=", at))
			resize(at)
		case 1:
			file.Post("?repack")
		case 2, 3, 4:
			file.Must("PATCH", fmt.Sprint("?offset=", at), body)
			resize(max(len(model), at+len(body)))
			copy(model[at:], body)
		default:
			file.Append(body)
			model = append(model, body...)
		}
		if len(model) > 0 {
			first := random.IntN(len(model))
			last := first + random.IntN(len(model)-first)
			other.Do("GET", "", nil, fmt.Sprintf("Range: bytes=%d-%d", first, last)).Want(t, 206).WantBody(t, model[first:last+1])
		}
	}
	other.WantContent(model)
}
