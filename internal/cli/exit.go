package cli

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
)

const (
	exitFailure = 1 + iota
	exitUsage
	exitNotFound
	exitConflict
	exitDenied
	exitUnavailable
	exitUnknownOutcome
	exitUnhealthy
	exitIncomplete
	exitDataLost
)

const exitCodeHelp = `Exit codes:
  0  done                  3  no such file or bucket    6  cluster unavailable
  1  any other failure     4  conflict or condition     7  a write's outcome is unknown
  2  wrong command line    5  token refused             8  a check found trouble or damage
                                                        9  some input or files were left out
                                                       10  a file's bytes are lost`

// errUnhealthy ends a verb that did its work and found trouble.
var errUnhealthy = errors.New("the cluster needs attention")

// usageError is a mistake in the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// classify gives an error its exit code, and says what to do next.
func classify(err error, cmd *cobra.Command) (code int, advice string) {
	is := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case is(errIncomplete, errLeftOut, client.ErrSearchIncomplete):
		return exitIncomplete, ""
	case errors.As(err, new(usageError)):
		return exitUsage, fmt.Sprintf("See %q.", cmd.CommandPath()+" --help")
	case is(client.ErrUnknownOutcome) && is(client.ErrNoSpace):
		return exitUnknownOutcome, `Delete files or add stores. Then look at what is there, as with "quarry stat", before you repeat it.`
	case is(client.ErrUnknownOutcome):
		return exitUnknownOutcome, `Look at what is there, as with "quarry stat", before you repeat it.`
	case is(client.ErrDataLost):
		return exitDataLost, `Save the rest with "quarry cat --offset --length", and replace or delete the file.`
	case is(client.ErrNoSuchBucket):
		return exitNotFound, `A name's first part is its bucket: begin it with "default/", or run "quarry bucket create".`
	case is(client.ErrNotFound, backup.ErrNoPoint):
		return exitNotFound, ""
	case is(client.ErrInputsChanged, client.ErrChanged):
		return exitConflict, "Someone else wrote to the file meanwhile; try again."
	case is(client.ErrRefused, client.ErrExists, client.ErrPreconditionFailed, client.ErrIdempotencyConflict):
		return exitConflict, ""
	case is(client.ErrUnauthorized):
		return exitDenied, "Check $" + tokenVariable + ", or name the running cluster's own cluster.json with --cluster. Its keys may have been rotated."
	case is(client.ErrForbidden):
		return exitDenied, `"quarry key list", with the admin token, says what each key may do.`
	case is(client.ErrRetained):
		return exitDenied, `No key can lift a retention. "quarry stat" shows when it ends.`
	case is(client.ErrNoSpace):
		return exitUnavailable, "Delete files or add stores."
	case is(client.ErrQuotaExceeded):
		return exitUnavailable, `"quarry bucket usage" says what the bucket has.`
	case is(syscall.ECONNREFUSED):
		return exitUnavailable, `No gateway is listening. On this machine, "quarry up" starts the cluster.`
	case is(client.ErrUnavailable, client.ErrOverloaded):
		return exitUnavailable, `"quarry status" says what is wrong.`
	case is(syscall.EADDRINUSE):
		return exitFailure, "Stop what has the port. A new cluster can take other ports, with --listen."
	case is(syscall.EACCES) && cmd.Flags().Lookup("identity") != nil:
		return exitFailure, `Check that the node's disk is mounted. Its user must own its identity and its folder ("chown -R"), and be able to read any certificate.`
	case is(errUnhealthy, backup.ErrDamaged):
		return exitUnhealthy, ""
	case cmd.Name() == "grep": // Its 1 means that no line matches.
		return exitUsage, ""
	default:
		return exitFailure, ""
	}
}
