package api_test

import (
	"strconv"
	"testing"
	"time"
)

// nextSecond waits until a whole second lies well behind, and returns it.
func nextSecond() string {
	const margin = 200 * time.Millisecond
	second := time.Now().Add(margin + time.Second).Truncate(time.Second)
	time.Sleep(time.Until(second.Add(margin)))
	return second.UTC().Format(time.RFC3339)
}

func TestAFileIsReadByTime(t *testing.T) {
	file, _ := begin(t)
	before := nextSecond()
	file.Append([]byte("early\n"))
	since := nextSecond()
	file.Append([]byte("within\n"))
	until := nextSecond()
	file.Append([]byte("late\n"))
	after, content := nextSecond(), "early\nwithin\nlate\n"
	check := func(stage string) {
		for query, part := range map[string][2]int{
			"?since=" + since + "&until=" + until: {6, 13}, "?since=" + since: {6, 18}, "?until=" + until: {0, 13},
			"?until=" + before: {0, 0}, "?since=" + after: {18, 18}, "?since=0001-01-01&until=9999-01-01": {0, 18},
		} {
			for method, body := range map[string]string{"GET": content[part[0]:part[1]], "HEAD": ""} {
				answer := file.Do(method, query, nil).Want(t, 200)
				offset, length := answer.Header.Get("Quarry-Offset"), answer.Header.Get("Content-Length")
				if string(answer.Body) != body || offset != strconv.Itoa(part[0]) || length != strconv.Itoa(part[1]-part[0]) {
					t.Errorf("%s, %s %s gives %q, %s bytes at %s; want %v", stage, method, query, answer.Body, length, offset, part)
				}
			}
		}
	}
	check("at first")
	file.Post("?repack")
	check("repacked")
	content = "EARLY\nWITHIN\nLATE\n"
	file.Do("PATCH", "?offset=0", []byte(content)).Want(t, 200)
	check("overwritten")
	file.Post("?tier=cold")
	file.Post("?repack")
	check("cold")

	for _, query := range []string{"?since=yesterday", "?since=" + until + "&until=" + since, "?follow&from=1&since=" + since, "?follow&until=" + until} {
		file.Do("GET", query, nil).WantError(t, 400, "bad_request")
	}
	file.Do("GET", "?since="+since, nil, "Range: bytes=1-").WantError(t, 400, "bad_request")
}
