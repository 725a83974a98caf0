package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func (x *exchange) getPeriod() error {
	period, err := x.periodToRead()
	if err != nil {
		return err
	}
	reader, err := x.Files.Open(x.ctx, x.name, period)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := x.beginPeriod(reader.Info, reader.Range); err != nil {
		return err
	}
	_, err = reader.WriteTo(x.w)
	return err
}

func (x *exchange) headPeriod() error {
	period, err := x.periodToRead()
	if err != nil {
		return err
	}
	info, part, err := x.Files.Locate(x.ctx, x.name, period)
	if err != nil {
		return err
	}
	return x.beginPeriod(info, part)
}

func (x *exchange) beginPeriod(info *catalog.Info, part files.Range) error {
	if err := x.admitRead(info); err != nil {
		return err
	}
	x.w.Header().Set("Quarry-Offset", strconv.FormatInt(part.From, 10))
	x.beginContent(info, http.StatusOK, part.To-part.From)
	return nil
}

// periodToRead refuses a Range, which could count from the period's start as well as from the file's.
func (x *exchange) periodToRead() (files.Period, error) {
	if x.r.Header.Get("Range") != "" {
		return files.Period{}, invalid("give a Range, or since and until; to resume, add what you have read to Quarry-Offset")
	}
	return x.period()
}

// period returns the parameters since and until.
func (x *exchange) period() (files.Period, error) { return x.periodBy(sinceEpoch) }

func (x *exchange) periodBy(position func(time.Time) int64) (p files.Period, err error) {
	if p.Since, err = x.momentBy(position, "since", files.Always.Since); err != nil {
		return p, err
	}
	if p.Until, err = x.momentBy(position, "until", files.Always.Until); err != nil {
		return p, err
	}
	return p, p.Check()
}

// moment returns a parameter that is a time, in nanoseconds since 1970, or otherwise if it is absent or empty.
func (x *exchange) moment(parameter string, otherwise int64) (int64, error) {
	return x.momentBy(sinceEpoch, parameter, otherwise)
}

func (x *exchange) momentBy(position func(time.Time) int64, parameter string, otherwise int64) (int64, error) {
	if x.query.Get(parameter) == "" {
		return otherwise, nil
	}
	moment, err := input.Time(x.query.Get(parameter))
	if err != nil {
		return 0, invalid("%s: %v", parameter, err)
	}
	return position(moment), nil
}

// sinceEpoch, unlike UnixNano, does not wrap around.
func sinceEpoch(moment time.Time) int64 { return int64(max(moment.Sub(time.Unix(0, 0)), 0)) }
