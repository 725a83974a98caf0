package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

func (a *app) nodeAddCommand() *cobra.Command {
	var spec config.NodeSpec
	cmd := &cobra.Command{
		Use:   "add meta|store|gateway|repacker",
		Short: "Add a node",
		Long: `Give a new node its identity, and wait until it has joined. In a cluster of
"quarry up" it is started too; otherwise you are told how to start it on its host.
Replicas, leaders and slabs then move to it by themselves.

This needs the ` + config.AuthorityFile + ` that lies beside the cluster's own cluster.json.`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"meta", "store", "gateway", "repacker"},
	}
	placeFlags(cmd, &spec)
	noWait := noWaitFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		spec.Role = config.Role(args[0])
		return a.withClient(func(c *client.Client) error {
			added, err := a.admit(cmd, c, spec)
			if err == nil && !*noWait {
				_, err = watch(cmd, c, joined(added.Name))
			}
			if err == nil && !*noWait && added.Role == config.Meta {
				_, err = watch(cmd, c, groupsSettled)
			}
			if err != nil {
				return err
			}
			return a.print(cmd, added, func(w io.Writer) {
				fmt.Fprintf(w, "Added %s, in rack %s.\n", added.Name, place(added.Zone, added.Rack))
				describeNewGateway(w, added)
			})
		})
	}
	return cmd
}

func (a *app) nodeReplaceCommand() *cobra.Command {
	var spec config.NodeSpec
	cmd := &cobra.Command{
		Use:   "replace NODE",
		Short: "Add a node in the place of another, dead or alive, and remove that",
		Long: `Add a node of the same role, by default on the same host and in the same rack; wait
until it has joined; then drain and remove the old one. On a --host that has other nodes,
the default is their rack. Run it again with another --host, --rack or --class to take
back a new node that has not joined.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec.Replaces = args[0]
			var added config.Member
			if err := a.withClient(func(c *client.Client) (err error) {
				added, err = a.admit(cmd, c, spec)
				return err
			}); err != nil {
				return err
			}
			// This client knows of a new gateway too, as the old one ends with its removal.
			return a.withClient(func(c *client.Client) error {
				if _, err := watch(cmd, c, joined(added.Name)); err != nil {
					return err
				}
				if err := a.remove(cmd, c, args[0], losingNothing); err != nil {
					return err
				}
				return a.print(cmd, added, func(w io.Writer) {
					fmt.Fprintf(w, "Replaced %s with %s.\n", args[0], added.Name)
					describeNewGateway(w, added)
				})
			})
		},
	}
	placeFlags(cmd, &spec)
	return cmd
}

func describeNewGateway(w io.Writer, added config.Member) {
	if added.Role == config.Gateway {
		fmt.Fprintf(w, "Give clients the new %s, which lists it.\n", launch.ClientsFile)
	}
}

func placeFlags(cmd *cobra.Command, spec *config.NodeSpec) {
	cmd.Flags().StringVar(&spec.Host, "host", "", "the `name` or IP address of the new node's machine")
	cmd.Flags().StringVar(&spec.Rack, "rack", "", "the new node's failure `domain`")
	cmd.Flags().StringVar(&spec.Zone, "zone", "", "the `zone` of its rack, in a cluster that has zones (default: that of the rack's other nodes)")
	// The class hdd keeps appends off a slow disk: beside six simulated hard disks, three SSDs had the p99 of nine, 8 ms.
	// It is not the default, as it slows that store's repairs. Give it to each hard disk (journal/hard-disks.md).
	cmd.Flags().TextVar(&spec.Class, "class", spec.Class, "the `kind` of a new store's disk: ssd or hdd (default: ssd, or that of the store that it replaces)")
}

// admit gives a new node its identity, unless an interrupted replacement has already.
func (a *app) admit(cmd *cobra.Command, c *client.Client, spec config.NodeSpec) (added config.Member, err error) {
	// A node that is started for a cluster that is down would be stopped by nobody.
	if _, err := c.Members(cmd.Context()); err != nil {
		return added, err
	}
	if err := a.withdrawMisplaced(cmd, c, spec); err != nil {
		return added, err
	}
	err = a.changeFolder(cmd, &added, func(f *launch.Folder) (err error) {
		if f.Unchecked != nil {
			return fmt.Errorf("%s may be an old copy, and the cluster is %w: %w", config.AuthorityFile, client.ErrUnavailable, f.Unchecked)
		}
		if spec.Replaces != "" {
			old := f.Member(spec.Replaces)
			if old == nil {
				return fmt.Errorf("there is no node %s: %w", spec.Replaces, client.ErrNotFound)
			}
			if earlier := successorOf(f.Authority, old.Name); earlier != nil {
				added = *earlier
				return nil
			}
			if old.Removed {
				return fmt.Errorf(`%s has been removed, so use "quarry node add": %w`, old.Name, client.ErrNotFound)
			}
			spec.Role, spec.Host, spec.Class = old.Role, cmp.Or(spec.Host, old.Host), cmp.Or(spec.Class, old.Class)
		}
		added, err = f.Admit(spec)
		return err
	})
	return added, err
}

// successorOf returns the member that an earlier run has made to replace another, or nil.
func successorOf(authority *config.Authority, name string) *config.Member {
	if i := slices.IndexFunc(authority.Members, func(m config.Member) bool { return m.Replaces == name && !m.Removed }); i >= 0 {
		return &authority.Members[i]
	}
	return nil
}

// withdrawMisplaced removes the node of an interrupted replacement, if the operator now wants it elsewhere.
func (a *app) withdrawMisplaced(cmd *cobra.Command, c *client.Client, spec config.NodeSpec) error {
	path, err := a.clusterFile()
	if err != nil || spec.Replaces == "" || !launch.HoldsAuthority(filepath.Dir(path)) {
		return err
	}
	authority, err := config.LoadAuthority(filepath.Dir(path))
	if err != nil {
		return err
	}
	earlier := successorOf(authority, spec.Replaces)
	if earlier == nil || cmp.Or(spec.Host, earlier.Host) == earlier.Host && cmp.Or(spec.Rack, earlier.Rack) == earlier.Rack &&
		cmp.Or(spec.Zone, earlier.Zone) == earlier.Zone && cmp.Or(spec.Class, earlier.Class).Of(earlier.Role) == earlier.Class.Of(earlier.Role) {
		return nil
	}
	list, err := c.Members(cmd.Context())
	if err == nil {
		err = a.revokeIfNeverJoined(cmd.Context(), c, &list, earlier.Name)
	}
	if err != nil {
		return err
	}
	if !slices.Contains(list.Removed, earlier.Name) {
		return fmt.Errorf(`%s has joined in the place of %s, on %s and in rack %s: leave out --host, --rack and --class, or first "quarry node remove %[1]s": %[5]w`,
			earlier.Name, spec.Replaces, earlier.Host, earlier.Rack, client.ErrRefused)
	}
	cmd.PrintErrf("%s, which was made for %s and has never joined, is taken back.\n", earlier.Name, earlier.Host)
	return a.remove(cmd, c, earlier.Name, losingNothing)
}

// changeFolder makes a change that gives a node an identity, and says how to start
// that node unless it has been.
func (a *app) changeFolder(cmd *cobra.Command, made *config.Member, change func(*launch.Folder) error) error {
	path, err := a.clusterFile()
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if !launch.HoldsAuthority(dir) {
		return fmt.Errorf(`%s has no %s: run this where "quarry init" or "quarry up" wrote it`, dir, config.AuthorityFile)
	}
	folder, err := launch.ChangeFolder(cmd.Context(), dir, change)
	if err != nil {
		return err
	}
	if made.Role == config.Gateway && folder.HasEditedGateways() {
		cmd.PrintErrf("%s has URLs that you have edited. Give %s the same certificate and kind of URL as the other gateways.\n", launch.ClusterFile, made.Name)
	}
	if tellLearned(cmd, folder); folder.Local() {
		return nil
	}
	if _, err := os.Stat(folder.IdentityDir(made.Name)); err == nil { // Or it has been moved since an earlier run.
		cmd.PrintErrf("Move %s to /etc/quarry/%s on %s, open its ports (%s), and run there:\n\n    %s\n\n%s\n",
			folder.IdentityDir(made.Name), made.Name, made.Host, formatPorts(*made), startCommand(*made), unitAdvice(*made))
	}
	return nil
}

func tellLearned(cmd *cobra.Command, folder *launch.Folder) {
	if len(folder.Learned) > 0 {
		cmd.PrintErrf("%s was an old copy, and has learned of %s from the cluster.\n", config.AuthorityFile, strings.Join(folder.Learned, ", "))
	}
}

func joined(name string) func(client.Membership) (string, bool) {
	return func(list client.Membership) (string, bool) {
		node, _ := list.Node(name)
		return "waiting for " + name + " to join", node.Up
	}
}
