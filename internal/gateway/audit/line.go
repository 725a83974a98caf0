package audit

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// Begun is the status of a line that is written before its change.
	Begun = http.StatusProcessing
	// Authenticate is the operation of a request that was refused before its key was known.
	Authenticate = "authenticate"

	// These bound a user's text, as JSON has it. The first has room for any name that a file can have.
	maxNameBytes, maxHeaderBytes, maxDetailBytes = 7 * files.MaxKeyBytes, 256, 16 << 10
	maxLineBytes                                 = 64 << 10

	sealStart, sealEnd = `,"seal":"`, "\"}\n"
	sealBytes          = len(sealStart) + keyring.AuditSealBytes + len(sealEnd)
)

// Line is one record of the trail. docs/audit.md explains its fields.
type Line struct {
	Time         time.Time `json:"time"`
	Key          string    `json:"key"`
	KeyName      string    `json:"key_name,omitempty"`
	Address      string    `json:"address"`
	ForwardedFor string    `json:"forwarded_for,omitempty"`
	API          string    `json:"api,omitempty"`
	Operation    string    `json:"operation"`
	Parameter    string    `json:"parameter,omitempty"`
	Name         string    `json:"name"`
	Destination  string    `json:"destination,omitempty"`
	Source       string    `json:"source,omitempty"`
	NamesCut     bool      `json:"names_cut,omitempty"`
	Status       int       `json:"status"`
	Code         string    `json:"code,omitempty"`
	Count        int       `json:"count,omitempty"`
	Detail       Detail    `json:"detail,omitempty"`
	Request      string    `json:"request,omitempty"`
	Gateway      string    `json:"gateway"`
}

// Shorten makes a name that no file need have fit for a line.
func Shorten(name string) string { return strings.Clone(problem.Shorten(name, maxNameBytes)) }

// LineOf begins the line about a request. The key is nil unless its sender has proved to have it.
// It takes nothing from the URL, which may have a secret.
func LineOf(r *http.Request, key *keyring.Key, api, operation, name string) Line {
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	forwarded := strings.Join(r.Header["X-Forwarded-For"], ", ")
	line := Line{
		Address: address, API: api, Operation: operation, Name: Shorten(name),
		ForwardedFor: strings.Clone(forwarded[max(len(forwarded)-maxHeaderBytes, 0):]), // The nearest proxy's word comes last.
	}
	if key != nil {
		line.Key = string(key.FlowKey())
	}
	return line
}

// encode returns a line without its closing brace, in whose place the seal goes.
func (c *Config) encode(line Line) []byte {
	line.Gateway, line.KeyName = c.Gateway, c.Meta.Roster().NameOfKey(line.Key)
	for _, given := range []*string{&line.Name, &line.Destination, &line.Source, &line.ForwardedFor, (*string)(&line.Detail)} {
		*given = c.Keys.WithoutSecrets(*given) // A URL that was mangled, or sent to the wrong port, makes a name with its secret.
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // Or a search would not find a name with an ampersand.
	_ = encoder.Encode(line)     // Each field can be encoded.
	return bytes.TrimSuffix(text.Bytes(), []byte("}\n"))
}

// seal is the end of a line that lies at an offset of a file.
func (c *Config) seal(name string, offset int64, open []byte) string {
	_, key, _ := strings.Cut(name, "/") // A restore may give the bucket another name.
	return sealStart + c.Keys.SealForAudit(key, offset, open) + sealEnd
}

// Verdict says whether the gateways of this cluster have written all lines of a file, each in its place.
type Verdict struct {
	Lines    int64 `json:"lines"`
	Unsealed int64 `json:"unsealed"`
	// FirstUnsealed counts from 1.
	FirstUnsealed int64 `json:"first_unsealed,omitempty"`
}

// Verify checks the seals of a file.
func (t *Trail) Verify(ctx context.Context, name string) (Verdict, error) {
	reader, err := t.Files.Open(ctx, name, files.Whole)
	if err != nil {
		return Verdict{}, err
	}
	defer reader.Close()
	v := &verifier{Config: t.Config, name: name}
	if _, err = reader.WriteTo(t.Files.Computing(ctx, v)); v.end > v.start {
		v.endLine()
	}
	return v.Verdict, err
}

type verifier struct {
	*Config
	Verdict
	name string
	// line has the bytes from start to end, unless they are too many for a line of the trail.
	line       []byte
	start, end int64
}

func (v *verifier) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		if v.end += int64(len(part)); v.end-v.start <= maxLineBytes {
			v.line = append(v.line, part...)
		}
		if part[len(part)-1] == '\n' {
			v.endLine()
		}
	}
	return len(data), nil
}

func (v *verifier) endLine() {
	v.Lines++
	cut := max(len(v.line)-sealBytes, 0)
	if !bytes.HasPrefix(v.line[cut:], []byte(sealStart)) || subtle.ConstantTimeCompare(v.line[cut:], []byte(v.seal(v.name, v.start, v.line[:cut]))) == 0 {
		if v.Unsealed++; v.Unsealed == 1 {
			v.FirstUnsealed = v.Lines
		}
	}
	v.line, v.start = v.line[:0], v.end
}
