package cors

import (
	"slices"
	"testing"
)

func TestOriginsAsPeopleTypeThem(t *testing.T) {
	got, err := CleanOrigins([]string{" HTTPS://Example.com/\r", "https://example.com:443", "http://localhost:80", "http://[::1]:8080", "https://*.example.com", "*"})
	if want := []string{"https://example.com", "http://localhost", "http://[::1]:8080", "https://*.example.com", "*"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
	for _, flawed := range []string{"", "null", "example.com", "https://example.com/player", "https://*example.com", "https://a.com, https://b.com", "https://bücher.de", "https://u@a.com"} {
		if got, err := CleanOrigins([]string{flawed}); err == nil {
			t.Errorf("%q was taken for %q", flawed, got)
		}
	}
}

func TestAWildcardStandsOnlyForSubdomains(t *testing.T) {
	for origin, want := range map[string]bool{
		"https://a.example.com": true, "https://a.b.example.com": true, "https://example.com": false, "https://myexample.com": false,
		"http://a.example.com": false, "https://a.example.com:8443": false, "https://a.example.com.other.org": false,
	} {
		if matches("https://*.example.com", origin) != want {
			t.Errorf("%s: want %v", origin, want)
		}
	}
}
