package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/base/logline"
)

// Bulk returns Elasticsearch's bulk API, for a URL that names this index and this pipeline. Either may be empty.
func Bulk(index, pipeline string) *Protocol {
	return &Protocol{
		Name: "bulk " + index, serviceNames: []string{"service", "service.name", "service_name", "_index"}, timeNames: logline.TimeNames,
		decode: func(b *batch, body []byte, _ string) error { return decodeBulk(b, b.text(body), index, pipeline) }, answer: answerBulk,
	}
}

var bulkActions = []string{"index", "create", "update", "delete"}

const (
	indexAction = iota
	createAction
	updateAction
	deleteAction
)

var (
	errNoAction    = errors.New(`a line such as {"index":{}} or {"create":{}} must come before each document`)
	errNoDocument  = errors.New("a document, which is a JSON object on one line, must follow each action")
	errChangesLogs = errors.New("logs are only appended to, so the action must be index or create")
)

// bulkAction is the line before a document.
type bulkAction struct {
	line []byte
	kind int
	// index, id and pipeline are JSON, or nil.
	index, id, pipeline []byte
	valid               bool
}

func parseAction(line []byte) bulkAction {
	action, in, members := bulkAction{line: line}, jsonscan.Read(line), 0
	for kind := range in.Members {
		if members++; in.Peek() != '{' || !slices.Contains(bulkActions, string(kind)) {
			return bulkAction{line: line}
		}
		action.kind = slices.Index(bulkActions, string(kind))
		for name := range in.Members {
			switch value := in.Value(); {
			case string(value) == "null":
			case string(name) == "_index":
				action.index = value
			case string(name) == "_id":
				action.id = value
			case string(name) == "pipeline":
				action.pipeline = value
			}
		}
	}
	action.valid = in.End() == nil && members == 1
	return action
}

// pipelineOr returns the action's own pipeline, or else the request's.
func (a *bulkAction) pipelineOr(usual string) string {
	const mostBytes = 256
	if own := jsonscan.TextOf(a.pipeline); len(own) > 0 {
		return string(own[:min(len(own), mostBytes)])
	}
	return usual
}

// isDocument reports whether a line is a JSON object that cannot be a misspelt action, whose only member is an object.
func isDocument(line []byte) bool {
	in, members, hasOthers := jsonscan.Read(line), 0, false
	for name := range in.Members {
		members, hasOthers = members+1, hasOthers || in.Peek() != '{' && !slices.Contains(bulkActions, string(name))
		in.Value()
	}
	return in.End() == nil && (members > 1 || hasOthers)
}

func decodeBulk(b *batch, text []byte, index, pipeline string) error {
	var action bulkAction
	var stored, usualIndex []byte
	if index != "" {
		usualIndex = appendString(nil, []byte(index))
	}
	for line, rest := cutLine(text); line != nil && b.err == nil; line, rest = cutLine(rest) {
		if !bytes.Equal(line, action.line) {
			if action = parseAction(line); action.index == nil {
				action.index = usualIndex
			}
			if named := action.pipelineOr(pipeline); namesPipeline(named) {
				b.pipeline = named
			}
		}
		b.report.actions = append(b.report.actions, uint8(action.kind))
		if action.valid && action.kind == deleteAction {
			b.reject(errChangesLogs)
			continue
		}
		if !action.valid && isDocument(line) { // It has lost its action, so the next line is another record.
			b.reject(errNoAction)
			continue
		}
		// If the next line is an action, this one has lost its document or is a stray line. That must not shift all later pairs.
		document, afterDocument := cutLine(rest)
		if following, _ := cutLine(afterDocument); parseAction(document).valid && (!action.valid || following != nil && !parseAction(following).valid) {
			document = nil
		} else {
			rest = afterDocument
		}
		switch {
		case !action.valid:
			b.reject(errNoAction)
		case action.kind == updateAction:
			b.reject(errChangesLogs)
		case document == nil || trimSpace(document)[0] != '{':
			b.reject(errNoDocument)
		case !b.mayBuild(max(len(document), len(action.line))):
			b.reject(errLongLine)
		default:
			stored = b.addDocument(stored[:0], &action, document)
		}
	}
	return nil
}

// addDocument stores a document with what it lacks at its end: its index, its id and a time. It returns the buffer that it was lent.
func (b *batch) addDocument(line []byte, action *bulkAction, document []byte) []byte {
	b.Begin(nil)
	added := [...]struct {
		name  string
		value []byte
		isOwn bool
	}{{name: "_index", value: action.index}, {name: "_id", value: action.id}, {name: "@timestamp"}}
	in := jsonscan.Read(document)
	for name := range in.Members {
		if value := in.Value(); value != nil {
			b.Offer(name, value)
		}
		for i := range added {
			added[i].isOwn = added[i].isOwn || added[i].name == string(name)
		}
	}
	if err := in.End(); err != nil {
		b.reject(err)
		return line
	}
	if b.Time.IsZero() {
		added[len(added)-1].value = appendTime(nil, b.arrival)
	}
	line = append(line, bytes.TrimSpace(document[:bytes.LastIndexByte(document, '}')])...)
	for _, field := range added {
		if field.value != nil && !field.isOwn {
			b.Offer([]byte(field.name), field.value)
			line = append(appendName(line, []byte(field.name)), field.value...)
		}
	}
	line = append(line, '}')
	before := b.report.Stored()
	if b.add(line); len(jsonscan.TextOf(action.id)) > 0 {
		b.identified += b.report.Stored() - before
	}
	return line
}

func answerBulk(w http.ResponseWriter, report *Report) error {
	MarkAsElasticsearch(w.Header())
	w.Header().Set("Content-Type", jsonType)
	rejected := report.Rejected
	// Fluent Bit looks for these very bytes, and only at the start of a long answer.
	return writeList(w, fmt.Sprintf(`{"took":0,"errors":%t,"items":`, len(rejected) > 0), report.Records, func(item []byte, record int) []byte {
		item = append(append(item, `{"`...), bulkActions[report.actions[record]]...)
		item = append(item, `":{"_index":"quarry",`...) // Typed clients demand an index. That of the request counts as its alias.
		if len(rejected) == 0 || rejected[0].Record != record {
			return append(item, `"status":201}}`...)
		}
		item = append(item, `"status":400,"error":{"type":"illegal_argument_exception","reason":`...)
		item, rejected = appendString(item, []byte(rejected[0].Reason.Error())), rejected[1:]
		return append(item, "}}}"...)
	})
}
