package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/input"
)

// addPeriodFlags adds --since and --until, neither of which goes with any of some other flags.
func addPeriodFlags(cmd *cobra.Command, since, until *time.Time, excluded ...string) {
	cmd.Flags().Var((*pastTime)(since), "since", "leave out what was stored before a time, the start of a date in UTC, or so long ago, such as 10m")
	cmd.Flags().Var((*pastTime)(until), "until", "likewise, leave out what was stored later")
	for _, other := range excluded {
		cmd.MarkFlagsMutuallyExclusive("since", other)
		cmd.MarkFlagsMutuallyExclusive("until", other)
	}
}

// pastTime is a flag such as 2027-01-04T11:30:00Z, 2027-01-04, or 10m for so long ago.
type pastTime time.Time

func (f *pastTime) Type() string { return "time" }

func (f *pastTime) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return formatTime(time.Time(*f))
}

func (f *pastTime) Set(text string) error {
	if strings.ContainsAny(strings.TrimPrefix(text, "-"), "-:/") {
		moment, err := input.Time(text)
		*f = pastTime(moment)
		return err
	}
	ago, err := input.Duration(text)
	*f = pastTime(time.Now().Add(-ago))
	return err
}
