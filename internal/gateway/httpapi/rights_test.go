package httpapi_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/gateway/httpapi"
	"fernhill.example/quarry/test/testcluster"
)

// An attempt is a request, and what it takes: a right in some buckets, or the right
// "cluster". It meets the files {A}/file and {B}/file.
type attempt struct {
	operation, request, body, header string
	right, buckets                   string
}

var attempts = []attempt{
	{"get", "GET /v1/files/{A}/file", "", "", "read", "{A}"},
	{"head", "HEAD /v1/files/{A}/file", "", "", "read", "{A}"},
	{"get", "GET /v1/files/{A}/file?download", "", "", "read", "{A}"},
	{"head", "HEAD /v1/files/{A}/file?download", "", "", "read", "{A}"},
	{"follow", "GET /v1/files/{A}/file?follow&from=0", "", "", "read", "{A}"},
	{"get", "GET /v1/files/{A}/file?since=2020-01-01T00:00:00Z", "", "", "read", "{A}"},
	{"head", "HEAD /v1/files/{A}/file?since=2020-01-01T00:00:00Z", "", "", "read", "{A}"},
	{"follow", "GET /v1/files/{A}/file?follow&since=2020-01-01T00:00:00Z", "", "", "read", "{A}"},
	{"layout", "GET /v1/files/{A}/file?layout", "", "", "read", "{A}"},
	{"share", "POST /v1/shares/{A}/fi", "", "", "read", "{A}"},
	{"share_file", "POST /v1/shares/{A}/fi?file", "", "", "read", "{A}"},
	{"search", "GET /v1/files/{A}/?grep=x", "", "", "read", "{A}"},
	{"list", "GET /v1/files/{A}/?list", "", "", "read", "{A}"},
	{"list", "GET /v1/files/{A}/?list&file=1", "", "", "read", "{A}"},
	{"prefix_changes", "GET /v1/files/{A}/?changes", "", "", "read", "{A}"},
	{"append", "POST /v1/files/{A}/file?append", "more", "", "append", "{A}"},
	{"append", "POST /v1/files/{A}/new?append", "more", "", "append", "{A}"},
	{"append", "POST /v1/files/{A}/new?append", "more", "Quarry-TTL: 1000", "write", "{A}"},
	{"append", "POST /v1/files/{A}/new?append", "more", "Quarry-TTL: none", "write", "{A}"},
	{"append", "POST /v1/files/{A}/new?append", "more", "Quarry-Expires-At: 2150-01-01T00:00:00Z", "write", "{A}"},
	{"append_stream", "POST /v1/files/{A}/file?append&stream", "more", "", "append", "{A}"},
	{"append_stream", "POST /v1/files/{A}/new?append&stream", "more", "Quarry-TTL: 1000", "write", "{A}"},
	{"batch", "POST /v1/appends", "{A}/file 1\n\nx", "", "append", "{A}"},
	{"batch", "POST /v1/appends", "{B}/file 1\nIdempotency-Key: k\n\nx", "", "append", "{B}"},
	{"batch", "POST /v1/appends", "{A}/new 1\nquarry-ttl: 1000\n\nx", "", "write", "{A}"},
	{"batch", "POST /v1/appends", "{A}/new 1\nQuarry-Expires-At: 2150-01-01T00:00:00Z\n\nx", "", "write", "{A}"},
	{"cells", "GET /v1/cells", "", "", "append", ""},
	{"ingest", "POST /v1/ingest/{A}?key=file", "more", "", "append", "{A}"},
	{"ingest_otlp", "POST /v1/ingest/{A}/v1/logs?key=file", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}]}`, "", "append", "{A}"},
	{"ingest_loki", "POST /v1/ingest/{B}/loki/api/v1/push?key=file", `{"streams":[{"values":[["0","more"]]}]}`, "", "append", "{B}"},
	{"ingest_bulk", "POST /v1/ingest/{A}/{B}/_bulk?key=file", "{\"index\":{}}\n{}\n", "", "append", "{A}"},
	{"ingest_bulk", "PUT /v1/ingest/{A}/_bulk?key=file", "{\"index\":{}}\n{}\n", "", "append", "{A}"},
	{"ingest_probe", "HEAD /v1/ingest/{A}", "", "", "append", "{A}"},
	{"ingest_probe", "GET /v1/ingest/{A}/_cat/health", "", "", "append", "{A}"},
	{"put", "PUT /v1/files/{A}/file", "other", "", "write", "{A}"},
	{"put", "PUT /v1/files/{A}/new", "other", "", "create", "{A}"},
	{"put", "PUT /v1/files/{A}/new", "other", "Quarry-TTL: 1000", "write", "{A}"},
	{"put", "PUT /v1/files/{A}/new", "other", "Quarry-TTL: none", "write", "{A}"},
	{"put", "PUT /v1/files/{A}/file", "other", "If-Match: *", "write", "{A}"},
	{"put", "PUT /v1/files/{A}/../{B}/file", "other", "Quarry-TTL: 1000", "write", "{A}"},
	{"overwrite", "PATCH /v1/files/{A}/file?offset=0", "other", "", "write", "{A}"},
	{"truncate", "POST /v1/files/{A}/file?truncate=0", "", "", "write", "{A}"},
	{"delete", "DELETE /v1/files/{A}/file", "", "", "write", "{A}"},
	{"expiry", "POST /v1/files/{A}/file?expiry", "", "Quarry-TTL: 1000", "write", "{A}"},
	{"mtime", "POST /v1/files/{A}/file?mtime", "", "Quarry-Mtime: 2001-01-01T00:00:00Z", "write", "{A}"},
	{"tier", "POST /v1/files/{A}/file?tier=cold", "", "", "write", "{A}"},
	{"repack", "POST /v1/files/{A}/file?repack", "", "", "write", "{A}"},
	{"link", "POST /v1/files/{A}/file?link={A}/new", "", "", "write", "{A}"},
	{"link", "POST /v1/files/{A}/file?link={B}/new", "", "", "write", "{A} {B}"},
	{"link", "POST /v1/files/{B}/file?link={A}%2Fnew", "", "", "write", "{A} {B}"},
	{"rename", "POST /v1/files/{A}/file?rename={A}/new", "", "", "write", "{A}"},
	{"rename", "POST /v1/files/{A}/file?rename={B}/file", "", "", "write", "{A} {B}"},
	{"rename", "POST /v1/files/{B}/file?rename={A}/new", "", "", "write", "{A} {B}"},
	{"list_trash", "GET /v1/trash/{A}", "", "", "read", "{A}"},
	{"undelete", "POST /v1/trash/{A}/1?restore", "", "", "admin", "{A}"},
	{"undelete", "POST /v1/trash/{A}/1?restore={B}/new", "", "", "admin", "{A} {B}"},
	{"purge", "DELETE /v1/trash/{A}/1", "", "", "admin", "{A}"},
	{"import", "PUT /v1/files/{A}/file?import", `{"replace": true, "size": 1, "created": "2027-01-01T00:00:00Z", "modified": "2027-01-01T00:00:00Z"}` + "\nx", "", "cluster", ""},
	{"import_written", "POST /v1/files/{A}/file?import", `{"size": 1, "created": "2027-01-01T00:00:00Z", "modified": "2027-01-01T00:00:00Z"}`, "", "cluster", ""},
	{"import_link", "POST /v1/files/{A}/file?import-link={A}/new", "", "", "cluster", ""},
	{"import_link", "POST /v1/files/{A}/file?import-link={A}/new&ruling", "", "", "cluster", ""},
	{"import_rename", "POST /v1/files/{A}/file?import-rename={A}/new", "", "", "cluster", ""},
	{"import_range", "PATCH /v1/files/{A}/file?import-offset=0", "x", "", "cluster", ""},
	{"import_range", "PATCH /v1/files/{A}/file?import-offset=0&lost", `{"size": 7}` + "\ncontent", "", "cluster", ""},
	{"import_batch", "POST /v1/imports", `{"name": "{A}/new", "size": 1, "created": "2027-01-01T00:00:00Z", "modified": "2027-01-01T00:00:00Z"}` + "\nx", "", "cluster", ""},
	{"export", "POST /v1/exports", `{"files": [{"name": "{A}/file"}]}`, "", "cluster", ""},
	{"report_backup", "PUT /v1/backups/any", `{"target": "t", "lag_seconds": 1, "overdue_after_seconds": 60}`, "", "cluster", ""},
	{"forget_backup", "DELETE /v1/backups/any", "", "", "cluster", ""},
	{"access", "GET /v1/access", "", "", "read", ""},
	{"changes", "POST /v1/changes?cursor", "", "", "cluster", ""},
	{"changes", "POST /v1/changes", "{}", "", "cluster", ""},
	{"changes", "POST /v1/changes?takeovers", "{}", "", "cluster", ""},
	{"census", "GET /v1/census?cluster", "", "", "cluster", ""},
	{"census", "GET /v1/census", "", "", "cluster", ""},
	{"create_bucket", "PUT /v1/buckets/{A}", "", "", "admin", "{A}"},
	{"create_bucket", "PUT /v1/buckets/{B}", `{"rules": [{"prefix": "other", "ttl_seconds": 1}]}`, "", "admin", "{B}"},
	{"get_bucket", "GET /v1/buckets/{A}", "", "", "admin", "{A}"},
	{"bucket_room", "GET /v1/buckets/{A}?room", "", "", "write", "{A}"},
	{"head_bucket", "HEAD /v1/buckets/{A}", "", "", "any", "{A}"},
	{"list_buckets", "GET /v1/buckets", "", "", "cluster", ""},
	{"status", "GET /v1/status", "", "", "cluster", ""},
	{"fsck", "POST /v1/fsck", "", "", "cluster", ""},
	{"lost_names", "POST /v1/recover?lost-names", "", "", "cluster", ""},
	{"recover", "POST /v1/recover?accept-loss", "", "", "cluster", ""},
	{"pause", "POST /v1/repack/pause", "", "", "cluster", ""},
	{"reclaim", "POST /v1/reclaim", "", "", "cluster", ""},
	{"reclaiming", "GET /v1/reclaim", "", "", "cluster", ""},
	{"resume", "POST /v1/repack/resume", "", "", "cluster", ""},
	{"create_key", "POST /v1/keys", `{"name": "n", "right": "read", "buckets": ["{A}"]}`, "", "cluster", ""},
	{"verify_audit", "GET /v1/files/{A}/file?verify-audit", "", "", "read", "{A}"},
	{"get_audit", "GET /v1/audit", "", "", "cluster", ""},
	{"start_audit", "PUT /v1/audit", `{"bucket": "no-such-bucket"}`, "", "cluster", ""},
	{"stop_audit", "DELETE /v1/audit", "", "", "cluster", ""},
	{"list_keys", "GET /v1/keys", "", "", "cluster", ""},
	{"revoke_key", "DELETE /v1/keys/QKNONE", "", "", "cluster", ""},
	{"list_versions", "GET /v1/rotations", "", "", "cluster", ""},
	{"begin_rotation", "POST /v1/rotations/none?begin", "", "", "cluster", ""},
	{"finish_rotation", "POST /v1/rotations/none?finish", `{"keep": ""}`, "", "cluster", ""},
	{"sync_rotations", "POST /v1/rotations?sync", "", "", "cluster", ""},
	{"sync_rotations", "POST /v1/rotations?confirm", "", "", "cluster", ""},
	{"remove_node", "POST /v1/nodes/store-99?revoke", `{"id": 1, "name": "store-99", "role": "store"}`, "", "cluster", ""},
	{"records", "GET /v1/records", "", "", "authority", ""},
	{"list_nodes", "GET /v1/nodes", "", "", "cluster", ""},
	{"change_node", "POST /v1/nodes/store-99?drain", "", "", "cluster", ""},
	{"change_node", "POST /v1/nodes/store-1?undrain", "", "", "cluster", ""},
	{"remove_node", "DELETE /v1/nodes/store-99?accept-loss", "", "", "cluster", ""},
	{"remove_node", "DELETE /v1/nodes/store-99", "", "", "cluster", ""},
	{"finish_upgrade", "POST /v1/upgrade?finish", "", "", "cluster", ""},
	{"set_zones", "PUT /v1/zones", `{"zones": {"a": ["no-such-rack"]}}`, "", "cluster", ""},
	{"set_zones", "DELETE /v1/zones", "", "", "cluster", ""},
	{"give_up_zone", "POST /v1/zones/a?lost", "", "", "cluster", ""},
	{"set_replicas", "PUT /v1/replicas?count=3", "", "", "cluster", ""},
}

func TestEveryOperationHasAnAttempt(t *testing.T) {
	var requests []string
	for _, a := range attempts {
		requests = append(requests, a.request)
	}
	for _, route := range httpapi.RoutesMissedBy(requests) {
		t.Error("no attempt says which keys may use the route", route)
	}
}

// suspect is a key, with what it ought to be able to do.
type suspect struct {
	holder
	label           string
	rights, buckets []string
}

func (s suspect) may(a attempt) bool {
	if s.Prefix != "" && s.Prefix != "in/" && !slices.Contains(aboutNoFile, a.operation) {
		return false
	}
	lacks := func(bucket string) bool { return len(s.buckets) > 0 && !slices.Contains(s.buckets, bucket) }
	return (a.right == "any" || slices.Contains(s.rights, a.right)) && !slices.ContainsFunc(strings.Fields(a.buckets), lacks)
}

// rights has what each includes.
var rights = map[string][]string{
	"read": {"read"}, "append": {"append"}, "create": {"create"},
	"write": {"read", "append", "create", "write"}, "admin": {"read", "append", "create", "write", "admin"},
}

func (s site) suspects() (all []suspect) {
	everything := append([]string{"cluster"}, rights["admin"]...)
	for right, included := range rights {
		for _, buckets := range [][]string{{"{A}"}, {"{B}"}, {"{A}", "{B}"}, nil} {
			one := suspect{s.newKey(right, buckets...), fmt.Sprint(right, buckets), included, buckets}
			if right == "admin" && buckets == nil {
				one.rights = everything
			}
			all = append(all, one)
		}
	}
	accessKey, secretKey := s.cluster.S3.AccessKey, s.cluster.S3.SecretKey
	return append(all,
		suspect{s.holderOf(s.cluster.Token), "the token", rights["write"], nil},
		suspect{s.holderOf(s.cluster.AdminToken), "the admin token", everything, nil},
		suspect{s.holderOf(accessKey + "." + secretKey), "the S3 key", rights["admin"], nil})
}

// strangers have no valid key, though each comes close.
func (s site) strangers() []holder {
	valid, other, revoked := s.newKey("admin"), s.newKey("admin"), s.newKey("admin")
	revoked.must("GET /v1/keys", "")
	revoked.do("DELETE /v1/keys/"+revoked.ID, "").Want(s.t, 204)
	all := []holder{revoked}
	for _, token := range []string{"", valid.ID, valid.ID + ".", valid.Secret, valid.ID + "." + other.Secret, valid.Token + "A"} {
		all = append(all, s.holderOf(token))
	}
	return all
}

// try returns the status of an attempt, or for a batch that of its one append.
func (h holder) try(a attempt) int {
	h.t.Helper()
	if a.operation == "follow" {
		response := h.open(a.request, nil)
		defer response.Body.Close()
		return response.StatusCode
	}
	answer := h.do(a.request, a.body, slices.DeleteFunc([]string{a.header}, func(header string) bool { return header == "" })...)
	if a.operation == "batch" && answer.Status == http.StatusOK {
		return batchStatuses(h.t, answer)[0]
	}
	return answer.Status
}

func batchStatuses(t *testing.T, answer testcluster.Answer) (statuses []int) {
	t.Helper()
	var batch struct{ Results []struct{ Status int } }
	answer.Decode(t, &batch)
	for _, result := range batch.Results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func (s site) restoreFiles() {
	for _, bucket := range []string{"{A}", "{B}"} {
		s.admin().do("DELETE /v1/files/"+bucket+"/new", "")
		s.admin().must("PUT /v1/files/"+bucket+"/file", "content")
	}
}

// state is all that a wrong key might have changed in the two buckets.
func (s site) state() (state string) {
	for _, bucket := range []string{"{A}", "{B}"} {
		file := s.admin().must("GET /v1/files/"+bucket+"/file", "")
		state += fmt.Sprintf("%s %s %s\n", file.Header.Get("Quarry-Version"), file.Body, s.admin().must("GET /v1/files/"+bucket+"/?list", "").Body)
	}
	return state
}

func TestEachKeyCanDoWhatItMayAndNothingElse(t *testing.T) {
	s := newSite(t)
	s.judge(s.suspects(), s.strangers())
}

// aboutNoFile are the only operations that a key may use however far from its prefix the attempt leads.
var aboutNoFile = []string{"access", "bucket_room", "cells", "head_bucket", "ingest_probe"}

func TestAKeyWithAPrefixHasItsRightThereAndNowhereElse(t *testing.T) {
	s := newSite(t)
	moves := []string{"?list", "?list&prefix=in/", "?changes", "?changes&prefix=in/", "?grep=x", "?grep=x&prefix=in/", "?key=", "?key=in/"}
	for _, mark := range []string{"{A}", "{B}"} {
		bucket := s.names.Replace(mark)
		moves = append(moves, mark+"/fi", bucket+"/in/fi", mark+"/new", bucket+"/in/new", mark+"%2F", bucket+"%2Fin%2F", mark+"/..", bucket+"/in/..",
			"trash/"+mark+"/", "trash/"+bucket+"/", "trash/"+mark, "trash/"+bucket+"?prefix=in/", mark, bucket)
	}
	s.names = strings.NewReplacer(moves...)
	var suspects []suspect
	for _, right := range []string{"read", "append", "create", "write"} {
		for _, buckets := range [][]string{{"{A}"}, nil} {
			for _, prefix := range []string{"in/", "in/other", "out/"} {
				key := s.newKeyFor(client.Scope{Right: client.Right(right), Buckets: buckets, Prefix: prefix})
				suspects = append(suspects, suspect{key, fmt.Sprint(right, buckets, prefix), rights[right], buckets})
			}
		}
	}
	s.judge(suspects, nil)
}

// judge makes every attempt with every key.
func (s site) judge(suspects []suspect, strangers []holder) {
	t := s.t
	for _, a := range attempts {
		s.restoreFiles()
		before := s.state()
		for _, stranger := range strangers {
			if status := stranger.try(a); status != http.StatusUnauthorized {
				t.Errorf("%+v with the token %q: %d", a, stranger.endpoint.Token, status)
			}
		}
		for _, key := range suspects {
			if !key.may(a) && key.try(a) != http.StatusForbidden {
				t.Errorf("%+v was not forbidden to %s", a, key.label)
			}
		}
		if after := s.state(); after != before {
			t.Fatalf("%+v, though refused, changed\n%sto\n%s", a, before, after)
		}
		for _, key := range suspects {
			if !key.may(a) {
				continue
			}
			// A request about the cluster or the trash may name what is not there.
			mayMiss := a.buckets == "" || a.operation == "undelete" || a.operation == "purge"
			status := key.try(a)
			lacksCursor := a.operation == "changes" && a.body != "" && status == http.StatusBadRequest
			if status/100 != 2 && !lacksCursor && (!mayMiss || status != http.StatusNotFound) {
				t.Errorf("%+v with %s: %d", a, key.label, status)
			}
			if a.right == "create" || a.operation == "delete" || a.operation == "link" || a.operation == "import_link" || a.operation == "import_rename" || a.operation == "rename" {
				s.restoreFiles()
			}
		}
	}
}

func TestABatchMakesOnlyTheAppendsThatItsKeyMay(t *testing.T) {
	s := newSite(t)
	answer := s.newKey("append", "{A}").must("POST /v1/appends", "{A}/log 1\n\na{B}/log 1\n\nb{A}/log 1\nQuarry-TTL: 1\n\nc{A}/log 1\n\nd")
	if got := batchStatuses(t, answer); !slices.Equal(got, []int{200, 403, 403, 200}) {
		t.Fatal(answer)
	}
	s.admin().wantContent("{A}/log", "ad")
	s.admin().do("GET /v1/files/{B}/log", "").Want(t, 404)
}

// An append-only key could otherwise make another's append look done, or learn what it held.
func TestIdempotencyKeysBelongToTheirSender(t *testing.T) {
	s := newSite(t)
	first, second := s.newKey("append", "{A}"), s.newKey("append", "{A}")
	for range 2 {
		for _, h := range []holder{first, s.admin()} {
			h.must("POST /v1/files/{A}/log?append", "a", "Idempotency-Key: k")
		}
		second.must("POST /v1/appends", "{A}/log 1\nIdempotency-Key: k\n\nb")
		second.must("POST /v1/files/{A}/log?append", "b", "Idempotency-Key: k")
	}
	s.admin().wantContent("{A}/log", "aab")
}
