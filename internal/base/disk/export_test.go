package disk

// MigrateTo is what Claim does in a program whose FormatVersion is target.
func MigrateTo(dir Dir, target int, migrations []Migration) error {
	mark, err := readFormat(dir)
	if err != nil {
		return err
	}
	return migrate(dir, mark, target, migrations)
}
