package main

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newEnrolCommand) }

func newEnrolCommand() *cobra.Command {
	cmd := commandGroup("enrol", "Add a node or an agent to a running lab", newEnrolNodeCommand(), newEnrolAgentCommand())
	cmd.Aliases = []string{"enroll"}
	return cmd
}

// enrolFlags are shared by both kinds of enrolment.
type enrolFlags struct {
	adminCommand
	out     string
	replace bool
}

// bundlesDir is where `cluster init` left the founders' folders.
func (f *enrolFlags) bundlesDir() string {
	return filepath.Join(filepath.Dir(f.authority), cluster.NodesDir)
}

func newEnrolNodeCommand() *cobra.Command {
	var (
		flags                   enrolFlags
		peer, zone, membersFile string
		agents                  []string
		ephemeral, oneSite      bool
	)
	cmd := &cobra.Command{
		Use:   "node {NAME --peer HOST[:PORT] --agents A,B | --members FILE}",
		Short: "Enrol machines, and write a bundle for each",
		Long: "Enrol machines, and write a bundle for each.\n\n" +
			"A bundle is a node's folder, with its keys, settings and the lab's records. Copy it\n" +
			"to its machine and run `echomem serve --dir` on it. The node then joins the roster.\n\n" +
			"With --ephemeral it is a slot for machines that may vanish. Each in turn runs a fresh copy\n" +
			"with `serve --peer ADDRESS`, so it needs no address here: in a members file, write \"-\".\n\n" +
			"--replace ends the old node at once: it takes no token, and cannot be drained. So drain\n" +
			"it first, or copy the new bundle over its folder and keep data/. The folder keeps its\n" +
			"settings.toml, with the address in it. One that has none takes the bundle's first-settings.toml.",
		Args: arguments(0, 1),
	}
	flags.change = func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
		if ephemeral && membersFile == "" {
			peer = cmp.Or(peer, cluster.NoPeer)
		}
		members, err := membersToEnrol(args, peer, zone, agents, membersFile)
		if err != nil {
			return cluster.Change{}, nil, err
		}
		for i := range members {
			members[i].Ephemeral = ephemeral
		}
		done, err := admin.EnrolNodes(s.ctx, members, cmp.Or(flags.out, flags.bundlesDir()), flags.replace, cluster.Sites(oneSite))
		return done, func() { s.printBundles(done.Nodes) }, err
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&peer, "peer", "", "where other nodes will dial it (default port 7401); its API is on loopback, one port below")
	cmd.Flags().StringVar(&zone, "zone", "", "its site; with --replace the default is the zone that it had")
	cmd.Flags().BoolVar(&oneSite, "one-site", false, oneSiteHelp+", unless the lab has said so before")
	cmd.Flags().BoolVar(&ephemeral, "ephemeral", false, "for machines that may vanish: they have no vote, and permanent nodes keep their claims")
	cmd.Flags().StringSliceVar(&agents, "agents", nil, "the names of its agents")
	cmd.Flags().StringVar(&membersFile, "members", "", membersHelp)
	cmd.Flags().StringVar(&flags.out, "out", "", "the folder in which to write the bundles (default nodes/ beside the authority's key)")
	cmd.Flags().BoolVar(&flags.replace, "replace", false, "give new keys to names that are in use; the old keys end, and observations still count")
	return cmd
}

func membersToEnrol(args []string, peer, zone string, agents []string, membersFile string) ([]cluster.Member, error) {
	switch {
	case membersFile != "" && len(args) == 0 && peer == "" && zone == "" && len(agents) == 0:
		return readMembers(membersFile)
	case membersFile == "" && len(args) == 1 && peer != "" && len(agents) > 0:
		member, err := cluster.NewMember(args[0], peer, agents)
		member.Zone = zone
		return []cluster.Member{member}, err
	}
	return nil, errors.New("give either a NAME with --peer and --agents, or --members alone")
}

func (s *session) printBundles(nodes []cluster.Node) {
	var table terminal.Table
	serve := "echomem serve --dir BUNDLE"
	table.Row("NODE", "PEER", "AGENTS", "BUNDLE")
	for _, n := range nodes {
		table.Row(n.Name, cmp.Or(n.Peer, cluster.NoPeer), len(n.Agents), n.Dir)
		if n.Ephemeral {
			serve = "echomem serve --dir BUNDLE --peer ADDRESS"
		}
	}
	table.Print(s.out)
	s.print("\nCopy each bundle to its machine, and run `%s` there.\n"+
		"An agent's token is in BUNDLE/%s/NAME.key.", serve, node.AgentsDir)
}

func newEnrolAgentCommand() *cobra.Command {
	var (
		flags    enrolFlags
		nodeName string
		readOnly bool
		curator  bool
	)
	cmd := &cobra.Command{
		Use:   "agent NAME --node NODE",
		Short: "Enrol an agent, move it, or change its key",
		Long: "Enrol an agent, move it, or change its key.\n\n" +
			"This writes NAME.key. Copy that into the agents/ folder of the node, which needs no\n" +
			"restart. With --replace the old token ends, and the agent stays one origin.",
		Args: arguments(1, 1),
	}
	flags.change = func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
		if readOnly && curator {
			return cluster.Change{}, nil, errors.New("--curator: a read-only agent cannot publish a link")
		}
		var rights cluster.Rights
		if cmd.Flags().Changed("read-only") {
			rights.ReadOnly = &readOnly
		}
		if cmd.Flags().Changed("curator") {
			rights.Curator = &curator
		}
		done, err := admin.EnrolWith(s.ctx, rights, args[0], nodeName, cmp.Or(flags.out, filepath.Join(flags.bundlesDir(), nodeName, node.AgentsDir)), flags.replace)
		return done, func() {
			s.print("Enrolled agent %s%s. Its token works once %s is in the %s/ folder of %s:\nECHOMEM_TOKEN=%s",
				args[0], marks(mark(done.Agent.ReadOnly, "read-only"), mark(done.Agent.Curator, "curator")), done.KeyFile, node.AgentsDir, nodeName, done.Agent.Token)
		}, err
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&nodeName, "node", "", "the node that will hold the agent's key")
	cmd.Flags().BoolVar(&readOnly, "read-only", false, "give a token that cannot publish, for the page or a pager; a name stays so until it is given --read-only=false")
	cmd.Flags().BoolVar(&curator, "curator", false, "let its word alone join two subjects; a name stays so until it is given --curator=false")
	cmd.Flags().StringVar(&flags.out, "out", "", "the folder in which to write NAME.key (default nodes/NODE/agents beside the authority's key)")
	cmd.Flags().BoolVar(&flags.replace, "replace", false, "move an agent that is enrolled already, or change its key")
	cobra.CheckErr(cmd.MarkFlagRequired("node"))
	return cmd
}
