package disk

import (
	"cmp"
	"fmt"
	"slices"
)

// firstVersionedFormat is the earliest whose programs keep out of a cluster of a later version, whatever its directories say.
const firstVersionedFormat = 12

// A Migration converts the files of one kind of directory from the format before To.
type Migration struct {
	To int
	// Kind is as in Claim: a role for a node's directory, or "log", "state", "slabs" or "scratch".
	Kind string
	// Run may be killed at any point, and is then run again, even if it had finished. So it must cope with its own
	// half-done work, and sync the new files before it removes the old. The directory is synced after it.
	Run func(Dir) error
}

// Raise marks a directory that is in use with a later format, which keeps older programs out. The next Claim migrates it.
func Raise(dir Dir, target int) error {
	mark, err := readFormat(dir)
	if err != nil || mark.Version >= target {
		return err
	}
	mark.Version, mark.MigratingFrom = target, cmp.Or(mark.MigratingFrom, mark.Version)
	return writeFormat(dir, mark)
}

// lacksOnlyItsMark reports whether a directory can be used in the target format as it is.
func lacksOnlyItsMark(mark format, target int, migrations []Migration) bool {
	from := cmp.Or(mark.MigratingFrom, mark.Version)
	return from >= firstVersionedFormat && !slices.ContainsFunc(migrations, func(m Migration) bool {
		return m.Kind == mark.Kind && from < m.To && m.To <= target
	})
}

// migrate raises the version first, so that no older program opens a directory that is half converted.
// The mark then records each format that has been reached.
func migrate(dir Dir, mark format, target int, migrations []Migration) error {
	from := cmp.Or(mark.MigratingFrom, mark.Version)
	if from == target {
		return nil
	}
	mark.Version = target
	for mark.MigratingFrom = from; mark.MigratingFrom < target; mark.MigratingFrom++ {
		if err := migrateOnce(dir, mark, migrations); err != nil {
			return fmt.Errorf("migrate from format %d: %w; mend that and start the node again, and it goes on", mark.MigratingFrom, err)
		}
	}
	mark.MigratingFrom = 0
	return writeFormat(dir, mark)
}

func migrateOnce(dir Dir, mark format, migrations []Migration) error {
	if err := writeFormat(dir, mark); err != nil {
		return err
	}
	for _, migration := range migrations {
		if migration.To != mark.MigratingFrom+1 || migration.Kind != mark.Kind {
			continue
		}
		if err := migration.Run(dir); err != nil {
			return err
		}
		if err := dir.Sync(); err != nil {
			return err
		}
	}
	return nil
}
