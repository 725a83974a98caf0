//go:build tools

// Package shippers_test runs unchanged log shippers, with the recipes of docs/logs.md, against a cluster whose nodes fail.
// "make shippers" puts the programs into bin/shippers.
package shippers_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// text has what JSON must escape, and what it need not.
func text(number int) string { return fmt.Sprintf(`line %d. "Köln" <a\b>`, number) }

func TestShippersLoseNoLineWhileNodesAreKilled(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Shards: 4})
	var key struct{ Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "shipper", "right": "append"}`)).Want(t, 200).Decode(t, &key)
	createBucket := func(name string) { cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+name, nil).Want(t, 200) }
	var all []*shipper
	for _, kind := range kinds {
		if kind.name != "rsyslog" {
			createBucket(kind.name)
		}
		all = append(all, kind.start(t, newBalancer(t, cluster.Gateways), key.Token))
	}

	written := 0
	writeUntil := func(what string, happened func(*shipper) bool) {
		t.Helper()
		for _, s := range all {
			for began := time.Now(); !happened(s); time.Sleep(5 * time.Millisecond) {
				if time.Since(began) > testcluster.Timeout {
					t.Fatalf("%s never had %s", s.name, what)
				}
				for _, each := range all {
					_, err := fmt.Fprintln(each.input, text(written))
					must(t, err)
				}
				written++
			}
		}
	}
	writeUntilStored := func() {
		t.Helper()
		for _, s := range all {
			s.successes.Store(0)
		}
		writeUntil("two batches stored", func(s *shipper) bool { return s.successes.Load() >= 2 })
	}

	// rsyslog would drop a batch after this error, or any other, if its answer were whole.
	writeUntil("an error", func(s *shipper) bool { return s.name != "rsyslog" || s.failures.Load() > 0 })
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/rsyslog", []byte(oneFile)).Want(t, 200)
	writeUntilStored()
	for _, s := range all {
		s.losesAnswer.Store(true)
	}
	writeUntil("an answer lost", func(s *shipper) bool { return !s.losesAnswer.Load() })
	cluster.Node("gateway-1").Kill(t)
	cluster.Node("meta-1").Kill(t)
	writeUntilStored()

	for _, s := range all {
		var numbers []int
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			numbers = storedNumbers(t, cluster.Gateway(1), s)
			if s.reorders {
				return checkReordered(numbers, s.sent(), written)
			}
			return checkComplete(numbers, written)
		})
		if t.Logf("%s stored %d lines for %d", s.name, len(numbers), written); s.once && len(numbers) != written {
			t.Errorf("%s stored some lines twice", s.name)
		}
	}
}

// checkComplete wants each line, and its first copy behind that of the line before.
func checkComplete(numbers []int, written int) error {
	next := 0
	for _, number := range numbers {
		if number == next {
			next++
		} else if number > next {
			break
		}
	}
	if next < written {
		return fmt.Errorf("line %d of %d is missing or out of order", next, written)
	}
	return nil
}

var numberInText = regexp.MustCompile(`\d+`)

func storedNumbers(t *testing.T, gateway testcluster.Endpoint, s *shipper) (numbers []int) {
	for _, stored := range storedTexts(t, gateway, s) {
		number, _ := strconv.Atoi(numberInText.FindString(stored))
		if stored != text(number) {
			t.Fatalf("%s stored %q", s.name, stored)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// storedTexts returns the texts of the lines in a shipper's files, of which there are two if the hour has changed.
func storedTexts(t *testing.T, gateway testcluster.Endpoint, s *shipper) (texts []string) {
	get := func(target string) testcluster.Answer {
		answer, err := gateway.Persist(t.Context(), "GET", "/v1/files/"+s.name+"/"+target, nil)
		must(t, err)
		return answer.Want(t, 200)
	}
	var listing struct{ Files []struct{ Key string } }
	get("?list&prefix=logs/app/").Decode(t, &listing)
	for _, file := range listing.Files {
		for line := range bytes.Lines(get(file.Key).Body) {
			var record map[string]any
			if err := json.Unmarshal(line, &record); err != nil {
				t.Fatalf("%s stored %s", s.name, line)
			}
			stored, _ := record[s.field].(string)
			texts = append(texts, stored)
		}
	}
	return texts
}
