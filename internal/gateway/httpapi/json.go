package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"

	"fernhill.example/quarry/internal/gateway/httpserver"
)

const (
	// jsonFactor is how much memory a byte of a body can take while it is buffered and decoded.
	jsonFactor = 8
	// A body or a report as short as these fits into what any request counts for. So the
	// operator's usual requests need no more room than they were admitted with.
	shortJSONBytes, shortReportBytes = 2 << 10, 16 << 10
)

// chargedBody charges a request for its body as the bytes arrive.
type chargedBody struct {
	request *http.Request
	from    io.Reader
	read    int64
	// refusal is set once there was no room for them.
	refusal error
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.from.Read(buffer)
	if b.read += int64(count); b.read > shortJSONBytes {
		b.refusal = cmp.Or(b.refusal, httpserver.Reserve(b.request, jsonFactor*int64(count)))
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return count, err
}

// readJSON leaves the value as it is if there is no body.
func (x *exchange) readJSON(value any, mostBytes int64) error {
	_, err := x.readJSONText(value, mostBytes)
	return err
}

// canonicalJSON is the same for all spellings of a value.
func canonicalJSON(text []byte) []byte {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)          // It has been read before, or is empty.
	canonical, _ := json.Marshal(value) // So it can be written.
	return canonical
}

// readJSONText is readJSON that also returns the body.
func (x *exchange) readJSONText(value any, mostBytes int64) ([]byte, error) {
	body := &chargedBody{request: x.r, from: http.MaxBytesReader(nil, x.r.Body, mostBytes)}
	text, err := io.ReadAll(body)
	if err != nil {
		return nil, cmp.Or(x.caller.Revocation(), body.refusal, invalid("the body cannot be read: %v", err))
	}
	if err := x.digests.Verify(); err != nil {
		return nil, err
	}
	if err := decodeStrictly(text, value); err != nil {
		return nil, invalid("the body cannot be read: %v", err)
	}
	return text, x.caller.Check(x.ctx) // A body can be kept open past a revocation.
}

func (x *exchange) answerJSON(status int, value any) error {
	x.w.Header().Set("Content-Type", "application/json")
	x.w.WriteHeader(status)
	x.answering = true
	return json.NewEncoder(x.w).Encode(value)
}

// answerReport is answerJSON for what grows with the cluster. It may refuse, so the request must have changed nothing.
func (x *exchange) answerReport(value any) error {
	text, err := json.Marshal(value)
	if err == nil && len(text) > shortReportBytes {
		err = httpserver.Reserve(x.r, int64(len(text)))
	}
	if err != nil {
		return err
	}
	x.w.Header().Set("Content-Type", "application/json")
	x.answering = true
	_, err = x.w.Write(append(text, '\n'))
	return err
}
