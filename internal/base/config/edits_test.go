package config_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"fernhill.example/quarry/internal/base/config"
)

func rewrite(t *testing.T, path string, edit func(string) string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(edit(string(must(os.ReadFile(path))))), 0o600); err != nil {
		t.Fatal(err)
	}
}

func wantComplaint(t *testing.T, edit string, err error, complaint string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), complaint) {
		t.Errorf("%q gave %v, want %q", edit, err, complaint)
	}
}

func TestFilesSavedOnWindowsMeanTheSame(t *testing.T) {
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		save := func(text string) string {
			return must(form.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n")))
		}
		if got, want := must(readPlan(t, save(threeHosts))), must(readPlan(t, threeHosts)); !reflect.DeepEqual(got, want) {
			t.Errorf("in %s, the plan is %+v", form, got)
		}
		dir := found(t, threeHosts)
		node, authority := identity(dir, "gateway-1").Node, must(config.LoadAuthority(dir))
		for _, path := range append(must(filepath.Glob(config.IdentityDir(dir, "gateway-1/*"))), filepath.Join(dir, config.AuthorityFile)) {
			rewrite(t, path, save)
		}
		if !reflect.DeepEqual(identity(dir, "gateway-1").Node, node) || !reflect.DeepEqual(must(config.LoadAuthority(dir)), authority) {
			t.Errorf("in %s, the identity or the authority differs", form)
		}
	}
}

func TestAPlansNumbersAreDecimal(t *testing.T) {
	plan := must(readPlan(t, "---\nshards: 010\nport: &port 07400\nexpiry_granularity: 1d\nhosts: [{host: a, rack: 010, port: *port}]\n---\n"))
	want := config.Plan{Shards: 10, Port: 7400, ExpiryGranularity: 24 * time.Hour, Hosts: []config.Host{{Host: "a", Rack: "010", Port: 7400}}}
	if !reflect.DeepEqual(plan, want) {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestNothingInAPlanIsIgnoredOrMisread(t *testing.T) {
	for added, complaint := range map[string]string{
		"---\nreplicas: 1":                     "line 6: a second document",
		"shards: 1.000":                        "write 1000 or 1",
		"shards: 0x10":                         "decimal digits",
		"shards: 2.5":                          "without a point",
		"shards: 0":                            "not above zero",
		"shards: [1]":                          "line 6",
		"shards: 1\nshards: 2":                 "already defined",
		"Shards: 1":                            "not found",
		"replicas:":                            "line 6: replicas lacks a value",
		"aliases: [a, ~]":                      "aliases lacks a value",
		"aliases: ['a:9000']":                  "without a port",
		"expiry_granularity: 60":               "its unit",
		"expiry_granularity: 1M":               "months",
		"  - {host: b, rack: }":                "rack lacks a value",
		"  - {host: b, rack: A}":               "would count as two",
		"  - {host: b, rack: a\u00a0}":         "invisible",
		"  - {host: 010.0.0.1}":                "leading zeros",
		"  - {host: b, bind: '10.0.0.1:7400'}": "without a port",
	} {
		plan, err := readPlan(t, threeHosts+added)
		if err == nil {
			_, err = config.NewAuthority(plan)
		}
		wantComplaint(t, added, err, complaint)
	}
	_, err := readPlan(t, `{"shards": 1} {"shards": 2}`)
	wantComplaint(t, "two objects", err, "document")
}

func TestAHandEditOfAnIdentityIsCheckedAsAPlanIs(t *testing.T) {
	dir := found(t, threeHosts)
	load := func(name, old, edited string) (*config.Identity, error) {
		path := filepath.Join(config.IdentityDir(dir, name), "node.json")
		original := string(must(os.ReadFile(path)))
		defer rewrite(t, path, func(string) string { return original })
		rewrite(t, path, func(text string) string { return strings.Replace(text, old, edited, 1) })
		return config.Load(filepath.Dir(path))
	}
	for _, edit := range [][3]string{
		{`{`, `{"aliases": ["lb.example:9000"],`, "without a port"},
		{`{`, `{"s3_domain": "*.s3.example",`, "or a wildcard"},
		{`{`, `{"s3_domain": "example",`, "would mean both"},
		{`{`, `{"alias": ["lb"],`, `line 1: there is no field "alias"`},
		{`{`, `{"Rack": "b",`, `no field "Rack"`},
		{`{`, `{"rack": "b",`, `"rack" is given twice`},
		{`{`, `{"aliases": null,`, "/aliases is null"},
		{`{`, `{"aliases": "lb",`, "/aliases takes a value of type []string"},
		{`{`, "{\n// a note", "line 2: invalid character"},
		{"\n}", "\n} {\"aliases\": []}", "text after"},
		{`"rack": "db.example"`, `"rack": ""`, "rack is empty"},
		{`":9000"`, `"9000"`, "http_listen"},
		{`":9001"`, `":0"`, "s3_listen"},
		{`":9006"`, `":90060"`, "fixed port"},
		{`"db.example:9006"`, `":9006"`, "must be a name"},
		{`"shards": 64`, `"shards": 0`, "missing or zero"},
		{`"shards": 64`, `"shards": 5000`, "at most 4095"},
		{`"shards": 64`, `"shards": 32`, "founded with shards=64"},
		{`"replicas": 3`, `"replicas": 5`, "as many meta nodes"},
		{`60000000000`, `60`, "cannot change"},
	} {
		_, err := load("gateway-3", edit[0], edit[1])
		wantComplaint(t, edit[1], err, edit[2])
	}
	const alias = `{"aliases": ["lb.example"],`
	_, err := load("store-1", `{`, alias)
	wantComplaint(t, alias, err, "set them for the gateways")
	if names := must(load("gateway-3", `{`, alias)).HostNames(); !reflect.DeepEqual(names, []string{"db.example", "lb.example"}) {
		t.Errorf("the gateway's names are %q", names)
	}
}
