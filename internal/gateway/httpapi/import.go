package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// maxImportLineBytes has room for the most names, parts and times that a file can have.
const maxImportLineBytes = 8 << 20

// importOptions refuse an unknown field: it may come from a later release, and an import must drop nothing.
var importOptions = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))

func decodeImport(line []byte) (*client.Import, error) {
	file := new(client.Import)
	if err := json.Unmarshal(line, file, importOptions); err != nil {
		return nil, invalid("the line that describes a file cannot be read: %v", err)
	}
	return file, nil
}

// refuseDecidingHeaders keeps a client from relying on what an import's own line decides.
func (x *exchange) refuseDecidingHeaders(except ...string) error {
	for _, name := range decidingHeaders {
		if _, given := x.header(name); given && name != keyHeader && !slices.Contains(except, name) {
			return invalid("an import does not take %s", name)
		}
	}
	if x.encoding() != "" {
		return fmt.Errorf("%w: an import takes the bytes as they are to be stored", files.ErrUnsupportedEncoding)
	}
	return nil
}

func (x *exchange) importFile() error {
	if err := x.refuseDecidingHeaders("If-Match", "Quarry-If-File-Id"); err != nil {
		return err
	}
	httpserver.AllowPauses(x.r)
	head := bufio.NewReader(io.LimitReader(x.r.Body, maxImportLineBytes))
	line, err := head.ReadBytes('\n')
	if err != nil {
		return invalid("the body must begin with a line that describes the file: %v", err)
	}
	file, err := decodeImport(line)
	if err != nil {
		return err
	}
	if file.Name != "" || x.r.ContentLength != int64(len(line))+file.BodySize() {
		return invalid("the line has no name, and Content-Length counts it and the file's size")
	}
	file.Name = x.name
	after := file.After
	if after != nil && file.Replace && 0 <= *after && *after <= file.Size {
		file.After = nil
	}
	request, err := importRequest(file)
	if err = cmp.Or(err, x.Files.CheckImport(request)); err != nil {
		return err
	}
	switch conditions, err := x.conditions(); {
	case err != nil:
		return err
	case file.Replace:
		request.Conditions = conditions
	case conditions != nil:
		return invalid("only an import that replaces takes conditions")
	}
	if after != nil {
		request.Verb, request.Offset, request.Length = catalog.Verb_VERB_OVERWRITE, *after, file.Size-*after
		request.Times, request.Conditions = request.Times.Cursor().Slice(*after, file.Size), cmp.Or(request.Conditions, &catalog.Conditions{})
		request.Conditions.Size = after
	}
	request.IdempotencyKey, _ = x.header(keyHeader)
	request.Body = io.MultiReader(io.LimitReader(head, int64(head.Buffered())), x.r.Body)
	request.Verify = func() (*entry.Attributes, error) { return request.Attributes, x.digests.Verify() }
	info, err := x.Files.Serve(x.ctx, request)
	result, err := importResult(request, info, err)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, result)
}

// importResult makes an import safe to repeat at any time: the file that is in its way may be the one that it has put.
func importResult(request *files.Request, info *catalog.Info, err error) (client.Imported, error) {
	creates := request != nil && len(request.Conditions.GetNoneMatch()) > 0
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && creates && unmet.Found.GetSize() == request.Length && unmet.Found.GetModifiedAt() == request.Past.ModifiedAt {
		return client.Imported{FileID: formatFileID(unmet.Found.File), Present: true}, nil
	} else if err != nil {
		return client.Imported{}, err
	}
	return client.Imported{FileID: formatFileID(info.File)}, nil
}

// importWritten takes conditions as a truncation does, which it is.
func (x *exchange) importWritten() error {
	var file client.Import
	if err := x.readJSON(&file, maxImportLineBytes); err != nil {
		return err
	} else if file.Name != "" || file.Replace {
		return invalid("this import has neither name nor replace")
	}
	request, err := importRequest(&file)
	if err = cmp.Or(err, x.Files.CheckImport(request)); err != nil {
		return err
	}
	request.Verb, request.Offset = catalog.Verb_VERB_TRUNCATE, file.Size
	return x.change(request)
}

func (x *exchange) importLink() (err error) {
	request := &files.Request{Verb: catalog.Verb_VERB_LINK, Destination: x.query.Get("import-link"), Past: &entry.Past{}}
	if request.Past.LastNamedAt, err = x.moment("named", 0); err != nil {
		return err
	}
	if !isSet(x.query.Get("ruling")) {
		return invalid("ruling takes no value")
	} else if x.query.Has("ruling") {
		request.Past.RulingNames = []string{request.Destination}
	}
	return x.change(request)
}

func (x *exchange) importRename() error {
	return x.change(&files.Request{Verb: catalog.Verb_VERB_RENAME, Destination: x.query.Get("import-rename"), Past: &entry.Past{}})
}

func (x *exchange) importRange() error {
	if err := x.refuseDecidingHeaders("Quarry-If-File-Id"); err != nil {
		return err
	}
	offset, err := x.number("import-offset", 0)
	if err != nil {
		return err
	} else if x.query.Has("lost") {
		return x.importLost(offset)
	}
	request := x.withBody(catalog.Verb_VERB_OVERWRITE)
	request.Past, request.Offset = &entry.Past{}, offset
	return x.change(request)
}

func (x *exchange) importBatch() error {
	if err := x.refuseDecidingHeaders(); err != nil {
		return err
	}
	var puts []files.Append
	done, err := x.Files.AppendBatch(x.ctx, x.r.Body, x.r.ContentLength, func(body []byte) (_ []files.Append, err error) {
		if err := x.digests.Verify(); err != nil {
			return nil, err
		}
		puts, err = decodeImports(body)
		for i := range puts {
			puts[i].Refusal = cmp.Or(puts[i].Refusal, x.Files.CheckImport(puts[i].Restore))
		}
		httpserver.NameWrites(x.r, len(puts), func(i int) string { return puts[i].Name })
		return puts, cmp.Or(err, httpserver.Reserve(x.r, int64(len(puts))*batchResultBytes))
	})
	if err != nil {
		return err
	}
	results := make([]client.Imported, len(done))
	for i, put := range done {
		if results[i], err = importResult(puts[i].Restore, put.Info, put.Err); err != nil {
			results[i].Refusal = refusalOf(err)
		}
		x.settleAudit("import_batch", i, puts[i].Name, err)
	}
	return x.answerJSON(http.StatusOK, map[string][]client.Imported{"results": results})
}

func decodeImports(body []byte) (puts []files.Append, _ error) {
	for len(body) > 0 {
		line, rest, _ := bytes.Cut(body, []byte("\n"))
		file, err := decodeImport(line)
		switch {
		case err != nil:
			return nil, err
		case len(puts) == files.MaxBatchAppends:
			return nil, fmt.Errorf("%w: a batch has at most %d files", files.ErrTooLarge, files.MaxBatchAppends)
		case file.Size < 0 || file.Size > int64(len(rest)):
			return nil, invalid("file %d of the batch does not have its size", len(puts)+1)
		}
		put := files.Append{Name: file.Name, Data: rest[:file.Size]}
		put.Restore, put.Refusal = importRequest(file)
		puts, body = append(puts, put), rest[file.Size:]
	}
	return puts, nil
}

// refusalOf is the error of one file among many.
func refusalOf(err error) *client.Error {
	p := problemOf(err)
	return &client.Error{Code: client.Code(p.Code), Message: problem.Shorten(p.Message, batchMessageBytes)}
}
