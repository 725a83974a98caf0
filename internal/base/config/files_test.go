package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewerOrForeignAuthorityIsRefused(t *testing.T) {
	for content, complaint := range map[string]string{
		`{"format": {"kind": "Quarry authority", "version": 4}, "members": "of another type"}`: "has format 4",
		`{"format": {"kind": "Quarry node", "version": 3}}`:                                    "not marked as a Quarry authority",
		`{"cluster": {}}`: "not marked as a Quarry authority",
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, AuthorityFile), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadAuthority(dir); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s gave %v", content, err)
		}
	}
}
