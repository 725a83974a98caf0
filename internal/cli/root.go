// Package cli is the quarry command: one file a verb, and no rules of its own.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"fernhill.example/quarry/internal/base/protocol"
)

// defaultRetryFor outlasts an election, yet tells a person soon that a cluster is down.
const defaultRetryFor = 10 * time.Second

// app holds the flags that every verb shares.
type app struct {
	clusterPath string
	json        bool
	retryFor    time.Duration
}

// Main runs the process's command line, and returns its exit code.
func Main() int {
	a := new(app)
	root := a.rootCommand()
	// Whatever fails before a verb begins its work is a mistake in the command line.
	begun := false
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := cmd.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := cmp.Or(cmd.ValidateFlagGroups(), refuseEmptyValues(cmd.Flags()), cleanVariables(), a.refuseWindowsText(cmd, args))
		begun = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(context.Background())
	if err == nil {
		return 0
	}
	if errors.Is(err, errNoMatch) {
		return exitFailure
	}
	if !begun {
		err = usageError{err}
	}
	code, advice := classify(err, cmd)
	fmt.Fprintln(os.Stderr, "quarry:", err)
	if advice != "" {
		fmt.Fprintln(os.Stderr, advice)
	}
	return code
}

// refuseEmptyValues catches a script's variable that was never set. It would otherwise pass for a
// flag left out, and so drop a condition or a lifetime, or send the command to another cluster.
func refuseEmptyValues(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if value := flag.Value.String(); flag.DefValue == "" && strings.TrimSpace(value) == "" {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	return err
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quarry",
		Short: "A distributed store for files that grow by small appends",
		Long: `Quarry is a distributed store for files that grow by small appends.

Start a cluster on this machine with "quarry up"; the other verbs then find it
by themselves. A file's NAME is BUCKET/KEY. A name without a slash is a bucket if
there is one of that name, and otherwise a key in the bucket "default".
Where a verb takes many files, a folder ends in /, and 'logs/app*' is all that begins so.

` + exitCodeHelp,
		Version:       fmt.Sprintf("%s, which speaks %v of the protocol", protocol.Release(), protocol.Spoken()),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.clusterPath, "cluster", "",
		"`path` of cluster.json or clients.json (default $"+clusterVariable+", then ./quarry-data, then the last \"quarry up\")")
	flags.BoolVar(&a.json, "json", false, "print results as JSON, one value a line")
	flags.DurationVar(&a.retryFor, "retry-for", defaultRetryFor, "how long to repeat a request that fails")

	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("Read and write", a.putCommand(), a.getCommand(), a.syncCommand(), a.catCommand(), a.appendCommand(), a.tailCommand(), a.grepCommand(),
		a.truncateCommand(), a.mountCommand())
	group("Manage files", a.lsCommand(), a.duCommand(), a.statCommand(), a.rmCommand(), a.mvCommand(), a.lnCommand(),
		a.expireCommand(), a.shareCommand(), a.tierCommand(), a.trashCommand(), a.bucketCommand())
	group("Inspect and maintain", a.statusCommand(), a.fsckCommand(), a.layoutCommand(), a.repackCommand(), a.reclaimCommand(), a.keyCommand(), a.auditCommand(), a.benchCommand())
	group("Back up", a.backupCommand(), a.restoreCommand())
	group("Run a cluster", a.upCommand(), a.initCommand(), a.nodeCommand(), a.zoneCommand(), a.upgradeCommand(), a.recoverCommand())
	group("Run one node", roleCommands()...)
	readValuesStrictly(root)
	return root
}

// untilSignal is for verbs that have something to finish or undo. The others
// leave SIGINT and SIGTERM to end the process.
func untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}

// endingSignals are those that end a transfer. SIGHUP is one, except under nohup(1).
func endingSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}
