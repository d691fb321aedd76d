package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newClusterCommand) }

func newClusterCommand() *cobra.Command {
	return commandGroup("cluster", "Make a lab, or run its nodes on this machine", newClusterInitCommand(), newClusterUpCommand())
}

const oneSiteHelp = "say that all hosts are in one site, so that a 201 need outlast only a host; several hosts need this or zones"

// labFlags describe a lab that is to be made.
type labFlags struct {
	dir       string
	plan      cluster.Plan
	members   string
	authority string
	oneSite   bool
	noFound   bool
}

func (f *labFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "the lab's folder")
	flags.IntVar(&f.plan.Nodes, "nodes", 3, "how many nodes")
	flags.IntVar(&f.plan.Ephemeral, "ephemeral", 0, "how many ephemeral nodes, beside those")
	flags.IntVar(&f.plan.AgentsPerNode, "agents-per-node", cluster.DefaultAgentsPerNode, "how many agents on each node")
	flags.StringSliceVar(&f.plan.Hosts, "hosts", []string{cluster.DefaultHost}, "the hosts to which the nodes are dealt in turn")
	flags.StringSliceVar(&f.plan.Zones, "zones", nil, "the zones to which the hosts are dealt in turn; with two or more, the lab requires zones")
	flags.BoolVar(&f.oneSite, "one-site", false, oneSiteHelp)
	flags.IntVar(&f.plan.Port, "port", cluster.DefaultPort, "the first port; each node takes two")
	flags.BoolVar(&f.plan.APIOnHosts, "api-on-hosts", false, "serve each API on its node's host and not on loopback; tokens then cross the network as plain HTTP")
	flags.StringVar(&f.members, "members", "", "in place of numbered nodes, "+membersHelp)
	flags.StringVar(&f.authority, "authority", "", "use the authority.key of a lost lab, so that its export can be restored")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	for _, numbered := range planFlags {
		cmd.MarkFlagsMutuallyExclusive("members", numbered)
	}
}

var planFlags = []string{"nodes", "ephemeral", "agents-per-node", "hosts", "zones", "port", "api-on-hosts"}

func (f *labFlags) founders() ([]cluster.Member, error) {
	if f.members != "" {
		return readMembers(f.members)
	}
	if f.plan.AgentsPerNode == 0 || f.plan.Port == 0 {
		return nil, errors.New("--agents-per-node and --port must be at least 1")
	}
	return f.plan.Members()
}

func (f *labFlags) found(w io.Writer) (*cluster.Cluster, error) {
	founders, err := f.founders()
	if err != nil {
		return nil, err
	}
	authority, found := identity.NewAuthority(), cluster.Found
	if f.authority != "" {
		found = cluster.FoundAgain
		if authority, err = identity.ReadAuthority(f.authority); err != nil {
			return nil, err
		}
	}
	lab, err := found(f.dir, founders, authority, cluster.Sites(f.oneSite))
	if err == nil && f.authority != "" {
		err = lab.AwaitRestore()
	} else if err == nil && f.isTrial(lab) {
		err = lab.BeginInPlace()
	}
	if err != nil {
		return nil, err
	}
	terminal.Printf(w, "Made a lab of %s. Their addresses and tokens are in %s.\nKeep %s safe: no node needs it, and whoever has it decides who belongs.",
		terminal.Plural(len(lab.Nodes), "node"), filepath.Join(f.dir, cluster.ManifestFile), filepath.Join(f.dir, cluster.AuthorityFile))
	return lab, nil
}

// isTrial reports whether a new lab begins without `found`.
func (f *labFlags) isTrial(lab *cluster.Cluster) bool {
	return lab.OnLoopback() && f.members == "" && !f.noFound
}

// loadOrFound returns the lab in the folder, making it if there is none.
func (f *labFlags) loadOrFound(cmd *cobra.Command) (*cluster.Cluster, error) {
	lab, err := cluster.Load(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return f.found(cmd.OutOrStdout())
	}
	if err != nil {
		return nil, err
	}
	permanent := len(slices.DeleteFunc(slices.Clone(lab.Nodes), func(n cluster.Node) bool { return n.Ephemeral }))
	if cmd.Flags().Changed("nodes") && f.plan.Nodes != permanent {
		return nil, fmt.Errorf("%s holds a lab of %s, not %d; choose another --dir, or add nodes with `echomem enrol node`",
			f.dir, terminal.Plural(permanent, "node"), f.plan.Nodes)
	}
	if f.members != "" || slices.ContainsFunc(planFlags, cmd.Flags().Changed) {
		terminal.Printf(cmd.OutOrStdout(), "Using the lab in %s as it was made.", f.dir)
	}
	return lab, nil
}

func newClusterInitCommand() *cobra.Command {
	var flags labFlags
	cmd := &cobra.Command{
		Use:   "init --dir D {--nodes N | --members FILE}",
		Short: "Make a lab's keys and a folder for each node; start nothing",
		Long: "Make a lab's keys and a folder for each node; start nothing.\n\n" +
			"A lab on several hosts needs a zone for each, or --one-site.\n" +
			"The nodes wait for `echomem found`, or with --authority for `echomem restore`.\n" +
			"Numbered nodes on loopback, which are for trials, need no `found` if they first start where they were made.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := flags.found(cmd.OutOrStdout())
			if err == nil && flags.authority != "" {
				terminal.Printf(cmd.OutOrStdout(), "Start the nodes, and then run `echomem restore`. Until then they answer no reads.")
			} else if err == nil && !flags.isTrial(lab) {
				terminal.Printf(cmd.OutOrStdout(), "Start the nodes, and then run `echomem found`. Until then they answer no reads.")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&flags.noFound, "no-found", false, "have numbered nodes on loopback wait for the found command too")
	flags.addTo(cmd)
	return cmd
}
