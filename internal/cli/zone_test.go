package cli

import (
	"slices"
	"testing"
)

func TestARacksNameMayHaveAComma(t *testing.T) {
	for list, want := range map[string][]string{"a, b ": {"a", "b"}, `b, "row 1, left"`: {"b", "row 1, left"}, `"open`: nil, "a\nb": nil, "": nil} {
		if got := rackNames(list); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, want %q", list, got, want)
		}
	}
}
