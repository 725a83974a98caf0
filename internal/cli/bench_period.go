package cli

import (
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/bench"
)

func (b *benchVerbs) periodCommand() *cobra.Command {
	s := &bench.Period{Bytes: 10e9, Age: 24 * time.Hour, Reads: 200}
	cmd := b.scenario("period", "Reads of single minutes out of a repacked, cold log", s)
	cmd.Example = `  quarry bench period --size 1GB --age 168h`
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of the log")
	cmd.Flags().DurationVar(&s.Age, "age", s.Age, "the time over which it has grown")
	cmd.Flags().Var(positive(&s.Reads), "reads", "one after another, each of a minute at random")
	return cmd
}
