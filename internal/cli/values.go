package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"fernhill.example/quarry/internal/base/input"
)

// readValuesStrictly has package input read every number and duration among the flags of a command and of those below it,
// so that no new flag can forget to. By itself, pflag takes 010 for 8, and knows no days.
func readValuesStrictly(cmd *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int8", "int16", "int32", "int64", "uint", "uint8", "uint16", "uint32", "uint64":
			flag.Value = strictFlag[int64]{flag.Value, input.Count}
		case "float32", "float64":
			flag.Value = strictFlag[float64]{flag.Value, input.Number}
		case "duration":
			flag.Value = strictFlag[time.Duration]{flag.Value, input.Duration}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // The help leaves out only this zero of a type that it does not know.
			}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, child := range cmd.Commands() {
		readValuesStrictly(child)
	}
}

// strictFlag hands one of pflag's values its text in Go's own spelling.
type strictFlag[T any] struct {
	pflag.Value
	parse func(string) (T, error)
}

func (f strictFlag[T]) Set(text string) error {
	value, err := f.parse(text)
	if err != nil {
		return err
	}
	if f.Value.Set(fmt.Sprint(value)) != nil {
		return fmt.Errorf("%v is too large", value)
	}
	return nil
}

// onlyOnce is a flag that users may take for a list. By itself, pflag would drop all values but the last.
type onlyOnce string

func (f *onlyOnce) Type() string { return "string" }

func (f *onlyOnce) String() string { return string(*f) }

func (f *onlyOnce) Set(text string) error {
	if *f != "" {
		return errors.New("it can be given only once: run the command for each")
	}
	*f = onlyOnce(text)
	return nil
}

// byteCount is a flag such as 4096, 4GB or 512MiB.
type byteCount int64

func (f *byteCount) Type() string { return "size" }

func (f *byteCount) String() string {
	switch {
	case *f == 0:
		return "0"
	case *f%1000 == 0:
		return humanize.Bytes(uint64(*f))
	}
	return humanize.IBytes(uint64(*f))
}

func (f *byteCount) Set(text string) error {
	bytes, err := input.Size(text)
	*f = byteCount(bytes)
	return err
}
