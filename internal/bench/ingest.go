package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/shipment"
	"fernhill.example/quarry/internal/bench/wire"
)

// Ingest is Appends for log shippers: each request has many records, for a few of the files.
type Ingest struct {
	// Load has the files, the reads and the times. Its Rate counts records, and its Size is that of one in NDJSON.
	Load Appends
	// Protocol names one of shipment.Protocols.
	Protocol string
	// A request has so many Runs of so many Records. Each run draws its file.
	Runs, Records int
}

func (i Ingest) run(ctx context.Context, s *session) error {
	load := i.Load
	s.report.Title = fmt.Sprintf("%.0f records a second of %s in %s for %v, %d a request for up to %d of %d files by Zipf %g",
		load.Rate, describe(load.Size), i.Protocol, load.Duration, i.Runs*i.Records, i.Runs, load.Files, load.Skew)
	load.ReadShare /= float64(i.Records)
	files, protocol := newArchive(s, load), shipment.Protocols[i.Protocol]
	files.newLog = func(number int) *logFile {
		log := &logFile{session: s, path: s.path("log", number)}
		log.stream = &shipment.Stream{Service: path.Base(log.path), Seed: rand.Uint64(), Records: i.Records, Bytes: int(load.Size)}
		log.Ledger = ledger.NewShipped(func(out []byte, sequence uint32) []byte {
			return protocol.Stored(out, shipment.Run{Stream: log.stream, Number: sequence})
		})
		return log
	}
	success := protocol.Answer(i.Runs * i.Records)
	err := load.drive(ctx, files, "record", i.Runs*i.Records, func(ctx context.Context) (time.Time, error) {
		return i.ship(ctx, files, protocol, success)
	})
	s.report.figure("mb_per_server_cpu_second", float64(load.Size)/s.report.Figures["server_cpu_per_record_us"])
	return err
}

// ship is the operation that sends one request. Like an append, one that had to be repeated counts as failed.
func (i Ingest) ship(ctx context.Context, files *archive, protocol *shipment.Protocol, success string) (time.Time, error) {
	s, logs, runs := files.session, make([]*archivedLog, i.Runs), make([]shipment.Run, i.Runs)
	for run := range runs {
		logs[run] = files.beginWrite()
		runs[run] = shipment.Run{Stream: logs[run].stream, Number: logs[run].Issue()}
	}
	body, _ := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(body)
	*body = protocol.Body((*body)[:0], runs)
	request := &wire.Request{
		Method: http.MethodPost, Path: "/v1/ingest/default" + protocol.Path, Query: "?key=" + s.folder + "%7Bservice%7D",
		Headers: []string{"Content-Type: " + protocol.ContentType}, IdempotencyKey: idempotencyKey(), Body: *body,
	}
	check := func(from io.Reader) error {
		answer, err := io.ReadAll(from)
		if err == nil && string(answer) != success {
			err = fmt.Errorf("%w: %.200q", ledger.ErrWrong, answer)
		}
		return err
	}
	_, failure := s.do(request, check)
	err, fate := failure, ledger.Refused
	if failure != nil && !refused(failure) {
		_, err = s.retry(ctx, request, check)
		fate = ledger.Unknown
	}
	for run, log := range logs {
		if err == nil {
			log.AcknowledgeShipped(runs[run].Number)
		} else {
			log.Fail(runs[run].Number, fate)
		}
		log.endWrite()
	}
	if err != nil {
		return time.Time{}, err
	}
	return time.Now(), failure
}
