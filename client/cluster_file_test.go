package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAClusterFileAsPeopleSaveIt(t *testing.T) {
	const start = "{\r\n\"gateways\": [\"http://a\"],\r\n"
	const plain = start + `"admin_token": "T"}`
	for content, complaint := range map[string]string{
		"\uFEFF" + plain: "",
		"\xfe\xff\x00" + strings.Join(strings.Split(plain, ""), "\x00"): "",
		start + `"admin-token": "T", "of_a_later_release": 1}`:          "",
		start + `"token": "weak", "token": "strong"}`:                   "duplicate",
		start + `"token": "weak", "Token": "strong"}`:                   "duplicate",
		start + `"token": "T",}`:                                        "line 3: ",
		"// ours\n" + plain:                                             "without comments",
		plain + plain:                                                   "after top-level value",
		`{"gateways": 1, "format": 2}`:                                  "has format 2",
	} {
		path := filepath.Join(t.TempDir(), "cluster.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		cluster, err := client.LoadCluster(path)
		if complaint == "" && cluster.AdminToken != "T" || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%q gave %+v, %v", content, cluster, err)
		}
	}
}
