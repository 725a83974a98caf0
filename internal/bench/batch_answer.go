package bench

import (
	"bytes"
	"cmp"
	"io"
	"strconv"
	"sync"

	"fernhill.example/quarry/internal/base/jsonscan"
)

type batchAnswer struct{ Results []batchResult }

type batchResult struct {
	Status, Offset int64
	Message        string
}

var answerBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// read checks the syntax of all of an answer. Package json would take a quarter of the driver's time.
func (a *batchAnswer) read(body io.Reader) error {
	text := answerBuffers.Get().(*bytes.Buffer)
	defer answerBuffers.Put(text)
	text.Reset()
	if _, err := text.ReadFrom(body); err != nil {
		return err
	}
	in := jsonscan.Read(text.Bytes())
	var failure error
	for name := range in.Members {
		if string(name) != "results" {
			in.Value()
			continue
		}
		for range in.Elements {
			result, err := readBatchResult(in)
			a.Results, failure = append(a.Results, result), cmp.Or(failure, err)
		}
	}
	return cmp.Or(in.End(), failure)
}

func readBatchResult(in *jsonscan.Reader) (result batchResult, err error) {
	var errs [2]error
	for name := range in.Members {
		switch value := in.Value(); string(name) {
		case "status":
			result.Status, errs[0] = strconv.ParseInt(string(value), 10, 64)
		case "offset":
			result.Offset, errs[1] = strconv.ParseInt(string(value), 10, 64)
		case "message":
			if value != nil {
				result.Message = string(jsonscan.TextOf(value))
			}
		}
	}
	return result, cmp.Or(errs[:]...)
}
