package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/bench"
)

func (b *benchVerbs) attacksCommand() *cobra.Command {
	s := bench.UnderAttack{Rate: 1000, Duration: 30 * time.Second, Files: 50_000, Pieces: 400_000}
	var names []string
	var clients int
	cmd := b.command("attacks", "One key's appends and reads while another key, or a stranger, attacks the gateway",
		func(ctx context.Context, runner bench.Bench) (*bench.Report, error) {
			for _, name := range names {
				known := slices.IndexFunc(bench.Attacks, func(a bench.Attack) bool { return a.Name == name })
				if known < 0 {
					return new(bench.Report), usagef("there is no attack %q; --help lists them", name)
				}
				attack := bench.Attacks[known]
				attack.Clients = cmp.Or(clients, attack.Clients)
				s.Attacks = append(s.Attacks, attack)
			}
			runner.Cluster.Gateways = runner.Cluster.Gateways[:1]
			return runner.Run(ctx, s)
		})
	cmd.Long = `Attack the cluster's first gateway in several ways, one after another, each with a
key that is made for it. Meanwhile the cluster's token appends and reads through the
same gateway. Under each attack
  - none of its requests may fail, and their p99 must be under 100 ms;
  - the operator must get the status every second, and revoke the key at the end;
  - no gateway may take over 2 GiB of memory, and no other node over 1 GiB.
The driver needs about 20,000 file descriptors. The attacks, with their clients:
`
	for _, attack := range bench.Attacks {
		names = append(names, attack.Name)
		cmd.Long += fmt.Sprintf("\n  %-19s %6d %s", attack.Name, attack.Clients, attack.Description)
	}
	cmd.Example = `  quarry bench attacks
  quarry bench attacks --attack listings,idle-follows --duration 1m`
	flags := cmd.Flags()
	flags.StringSliceVar(&names, "attack", names, "the attacks to make")
	flags.Lookup("attack").DefValue = "all"
	flags.Var(positive(&clients), "clients", "that attack (default: as listed above)")
	flags.Var(positive(&s.Rate), "rate", "appends a second, and as many reads")
	flags.DurationVar(&s.Duration, "duration", s.Duration, "of each attack")
	flags.Var(positive(&s.Files), "files", "that there are to list")
	flags.Var(positive(&s.Pieces), "pieces", "of the long file")
	return cmd
}
