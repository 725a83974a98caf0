package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestRecordsKeepTheirOrderUnderEachNameOfAFile(t *testing.T) {
	in := newIntake(t, "")
	in.Gateway(0).Do(t, "PUT", "/v1/files/"+in.bucket+"/a", nil).Want(t, 200)
	in.Gateway(0).Do(t, "POST", "/v1/files/"+in.bucket+"/a?link="+in.bucket+"/b", nil).Want(t, 200)
	var records []string
	for i := range 6 {
		records = append(records, fmt.Sprintf(`{"to":"%c","n":%d}`+"\n", "ab"[i%2], i))
	}
	in.post(0, "?key={to}", strings.Join(records, ""), asNDJSON).Want(t, 200)
	stored := slices.Collect(strings.Lines(string(in.get("a").Body)))
	byName := func(x, y string) int { return strings.Compare(x[:len(`{"to":"a"`)], y[:len(`{"to":"a"`)]) }
	slices.SortStableFunc(records, byName)
	if slices.SortStableFunc(stored, byName); !slices.Equal(stored, records) {
		t.Errorf("by name, the file has %q", stored)
	}
}
