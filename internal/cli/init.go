package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/launch"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

const insecureHTTPHelp = "serve the public port without TLS, even off loopback"

func (a *app) initCommand() *cobra.Command {
	var out string
	var insecureHTTP bool
	cmd := &cobra.Command{
		Use:   "init PLAN --out DIR",
		Short: "Prepare a cluster on many hosts, from one file",
		Long: `Write an identity directory for each node of a plan, a clients.json to hand out,
and a cluster.json and an authority.json to keep. Run it again with a larger plan
to add nodes; no existing one changes. That also writes a lost cluster.json anew.

A plan is YAML or JSON. Only "host" and "roles" are required:

  replicas: 3                     # by default 5 with five meta nodes or more
  expiry_granularity: 1m
  port: 7400
  s3_domain: s3.example.com       # serves S3 as BUCKET.s3.example.com too
  aliases: [quarry.example.com]   # other names of the gateways, such as a load balancer's
  hosts:
    - {host: 10.0.0.1, rack: a, roles: [meta, store, gateway]}
    - {host: 10.0.0.2, rack: b, roles: [meta, store, gateway]}
    - {host: 10.0.0.3, rack: c, roles: [meta, store, store, repacker]}
    - {host: 10.0.0.3, rack: c, roles: [store, store], class: hdd}   # by default ssd

A host may also have a zone, above its rack, as in "zone: north". Then all need one.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := config.ReadPlan(args[0])
			if err != nil {
				return err
			}
			plan.InsecureHTTP = insecureHTTP
			if sameFile(args[0], filepath.Join(out, launch.ClusterFile)) || sameFile(args[0], filepath.Join(out, launch.ClientsFile)) {
				return usagef("the plan %s would be overwritten: choose another --out", args[0])
			}
			prepare := foundCluster
			if launch.HoldsAuthority(out) {
				prepare = growCluster
			}
			added, err := prepare(cmd, plan, out)
			if err != nil {
				return err
			}
			return a.print(cmd, added, func(w io.Writer) { describeDeployment(w, out, added) })
		},
	}
	cmd.Flags().StringVar(&out, "out", "quarry-cluster", "`folder` for the identities, the authority, cluster.json and clients.json")
	// Off, as it sends tokens and files unencrypted. It spares clients the CA, and is for a network that you
	// trust. No gain was measured, and no journal entry weighs it: see docs/deploy.md and
	// config.Plan.InsecureHTTP.
	cmd.Flags().BoolVar(&insecureHTTP, "insecure-http", false, insecureHTTPHelp)
	return cmd
}

func foundCluster(cmd *cobra.Command, plan config.Plan, dir string) ([]config.Member, error) {
	if err := launch.CheckUnused(dir); err != nil {
		return nil, err
	}
	plan.Replicas = cmp.Or(plan.Replicas, plan.ProductionReplicas())
	authority, err := config.NewAuthority(plan)
	if err != nil {
		return nil, err
	}
	added, err := authority.Save(dir)
	if err != nil {
		return nil, err
	}
	describeGaps(cmd, roster.Founding(authority.Cluster))
	return added, launch.WriteDescription(dir, launch.Describe(authority))
}

// growCluster works without the cluster too, which may not have been started yet.
func growCluster(cmd *cobra.Command, plan config.Plan, dir string) ([]config.Member, error) {
	var withOldNames, unlike []string
	folder, err := launch.ChangeFolder(cmd.Context(), dir, func(f *launch.Folder) error {
		for _, m := range f.Present() {
			if m.Role == config.Gateway && !f.SameNames(plan.PublicNames) {
				withOldNames = append(withOldNames, m.Name)
			}
		}
		unlike = nodesUnlikePlan(f.Present(), plan)
		err := f.Grow(plan)
		if errors.Is(err, config.ErrOtherZones) && f.Unchecked != nil {
			return growDespiteZones(cmd, f, plan, dir, err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(withOldNames) > 0 {
		cmd.PrintErrf("The plan changes aliases or s3_domain, which only new gateways get. Run \"quarry node replace\" for each of %s.\n", strings.Join(withOldNames, ", "))
	}
	if len(unlike) > 0 {
		cmd.PrintErrf("Only new nodes get the plan's rack and bind, and --insecure-http. These keep their own: %s.\n", strings.Join(unlike, ", "))
	}
	if tellLearned(cmd, folder); folder.Unchecked != nil {
		cmd.PrintErrf("The files in %s could not be compared with the running cluster (%v).\n"+
			"If they are old copies, the cluster will refuse a node whose name it knows, and keys that were rotated.\n", dir, folder.Unchecked)
	}
	return folder.Added, nil
}

// growDespiteZones is for a cluster that cannot be asked, and may well have the plan's zones by now. It lets through
// what brings a cluster back within reach, and does not depend on zones: a gateway, a repacker, or a lost cluster.json.
func growDespiteZones(cmd *cobra.Command, f *launch.Folder, plan config.Plan, dir string, refusal error) error {
	known := len(f.Members)
	_, missing := os.Stat(filepath.Join(dir, launch.ClusterFile))
	err := f.Grow(plan.WithoutZones())
	added := f.Members[known:]
	if err != nil || len(added) == 0 && missing == nil || slices.ContainsFunc(added, func(m config.Member) bool { return m.Role.NeedsZone() }) {
		cmd.PrintErrf("The cluster cannot be asked for its zones, so this goes by %s. If no gateway is left, first add only a gateway.\n", config.AuthorityFile)
		return refusal
	}
	cmd.PrintErrf("The plan has other zones than %s, which may be out of date. No node's zone has changed: \"quarry zone list\" shows the cluster's.\n", config.AuthorityFile)
	return nil
}

// describeGaps names the zones of a new cluster, so that a misspelt one shows, and says if it could not do without each.
func describeGaps(cmd *cobra.Command, founding *roster.Roster) {
	if !founding.HasZones() {
		return
	}
	cmd.PrintErrf("The cluster has the zones %s.\n", strings.Join(roster.Zones(founding.Nodes), ", "))
	for _, gap := range placement.Gaps(founding, domain.Zone) {
		cmd.PrintErrf("It cannot do without every zone. %s\n", gap)
	}
}

func nodesUnlikePlan(members []config.Member, plan config.Plan) (names []string) {
	for _, m := range members {
		planned := slices.ContainsFunc(plan.Hosts, func(h config.Host) bool { return h.Host == m.Host && slices.Contains(h.Roles, m.Role) })
		if planned && !slices.ContainsFunc(plan.Hosts, func(h config.Host) bool { return h.Holds(m) }) || plan.InsecureHTTP && m.PublicTLS {
			names = append(names, m.Name)
		}
	}
	return names
}

func sameFile(path, other string) bool {
	first, firstErr := os.Stat(path)
	second, secondErr := os.Stat(other)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func describeDeployment(w io.Writer, out string, added []config.Member) {
	if len(added) == 0 {
		fmt.Fprintln(w, "Every node of the plan has its identity already.")
		return
	}
	fmt.Fprintf(w, "Move each node's folder from %s to /etc/quarry on its host, and run it there.\n", config.IdentityDir(out, ""))
	fmt.Fprintln(w, "\nHOST\tPORTS\tCOMMAND")
	for _, m := range added {
		fmt.Fprintf(w, "%s\t%s\t%s\n", m.Host, formatPorts(m), startCommand(m))
	}
	fmt.Fprintf(w, "\n%s\n", unitAdvice(added[0]))
	fmt.Fprintf(w, "\nGive clients %s. It has no admin token.\n", filepath.Join(out, launch.ClientsFile))
	fmt.Fprintf(w, "Keep %s to the operators: it has the admin token.\n", filepath.Join(out, launch.ClusterFile))
	fmt.Fprintf(w, "Keep %s safe and off the hosts: it admits new nodes.\n", filepath.Join(out, config.AuthorityFile))
}

func formatPorts(m config.Member) string {
	if m.S3Port == 0 {
		return fmt.Sprint(m.HTTPPort, m.PeerPort)
	}
	return fmt.Sprint(m.HTTPPort, m.S3Port, m.PeerPort)
}

func startCommand(m config.Member) string {
	return fmt.Sprintf("quarry %s --identity /etc/quarry/%s --dir /var/lib/quarry/%[2]s", m.Role, m.Name)
}

func unitAdvice(m config.Member) string {
	return fmt.Sprintf(`With the systemd units, give both folders to the user quarry, and start %s with "systemctl enable --now quarry-%s".`, m.Name, strings.Replace(m.Name, "-", "@", 1))
}
