package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

// refuseWindowsText catches a script or a list of names that was saved on Windows. Its carriage returns and byte
// order marks reach the arguments unseen, and make other names of them. A file that has such a name can still be named.
func (a *app) refuseWindowsText(cmd *cobra.Command, args []string) error {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			args = slices.Concat(args, list.GetSlice())
		} else {
			args = slices.Concat(args, []string{flag.Value.String()})
		}
	})
	for _, text := range args {
		if text != input.Name(text) && !a.namesAFile(cmd, text) {
			return fmt.Errorf("%q has a carriage return or a byte order mark: save the script or list that it is from without them, as dos2unix does", text)
		}
	}
	return nil
}

// namesAFile looks on this machine, and in the cluster.
func (a *app) namesAFile(cmd *cobra.Command, name string) bool {
	if _, err := os.Lstat(name); err == nil {
		return true
	}
	return a.withFiles(cmd, []string{name}, func(file client.File) error {
		_, err := file.Stat(cmd.Context())
		return err
	}) == nil
}

// cleanVariables mends those that were set from a file, as by QUARRY_TOKEN=$(cat token.txt).
func cleanVariables() error {
	for _, name := range []string{clusterVariable, tokenVariable} {
		value := os.Getenv(name)
		switch clean := strings.TrimSpace(input.Name(value)); {
		case name == tokenVariable && strings.ContainsFunc(clean, func(r rune) bool { return r <= ' ' || r > '~' }):
			return fmt.Errorf("$%s is not one word of ASCII: if it comes from a file, save that as UTF-8 with only the token in it", name)
		case clean == value:
		case clean == "": // As an unset variable it would choose another cluster, or a stronger key.
			return fmt.Errorf("$%s is blank", name)
		default:
			if err := os.Setenv(name, clean); err != nil {
				return err
			}
		}
	}
	return nil
}
