package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newUpgradeCommand) }

func newUpgradeCommand() *cobra.Command {
	status := withReadSession(&cobra.Command{
		Use:   "status",
		Short: "Say which releases the nodes run, and which hold the next feature level back",
		Args:  arguments(0, 0),
	}, func(s *session, _ []string) error {
		u, err := cluster.UpgradeStatus(s.ctx, s.node)
		if err != nil {
			return err
		}
		return s.answer(u, s.view(), func() { printUpgrade(s, u) })
	})
	var oneSite, yes bool
	finalize := adminCommand{change: func(s *session, admin *cluster.Admin, _ []string) (cluster.Change, func(), error) {
		done, err := admin.Finalize(s.ctx, cluster.Sites(oneSite), yes)
		return done, s.saying("The lab is at feature level %d. A release that does not know that level refuses to start.", done.FeatureLevel), err
	}}
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the lab's feature level, once every node runs the new release",
		Long: "Raise the lab's feature level, which turns on what the new release adds. This cannot\n" +
			"be undone: until then any node can go back to the release before, and afterwards that\n" +
			"release refuses to start. It is refused while a node on the roster, running or not,\n" +
			"last ran a release that does not know the level, or is out of reach.\n\n" +
			"A lab on several hosts needs a zone for each, or --one-site. If it has several zones,\n" +
			"it then requires them, as after `echomem zones require`.",
		Args: arguments(0, 0),
	}
	cmd.Flags().BoolVar(&oneSite, "one-site", false, oneSiteHelp)
	cmd.Flags().BoolVar(&yes, "yes", false, "go on though some nodes are out of reach; any of those that has gone back a release will stop")
	return commandGroup("upgrade", "Follow and finish a move to a new release", status, finalize.addTo(cmd))
}

func printUpgrade(s *session, u cluster.Upgrade) {
	s.print("The lab is at feature level %d.\n", u.Level)
	var table terminal.Table
	table.Row("RELEASE", "KNOWS LEVEL", "NODES")
	for _, r := range u.Releases {
		table.Row(cmp.Or(r.Version, "-"), r.Level, r.Nodes)
	}
	table.Print(s.out)
	switch {
	case len(u.Behind) > 0 && u.Next == u.Level:
		s.print("\nThese cannot start until they are upgraded: %s", strings.Join(u.Behind, ", "))
	case len(u.Behind) > 0:
		s.print("\nLevel %d is held back by %s: %s", u.Next, terminal.Plural(len(u.Behind), "node"), strings.Join(u.Behind, ", "))
	case u.Next > u.Level:
		s.print("\nEvery node knows level %d. `echomem upgrade finalize` raises the lab to it, for good.", u.Next)
	default:
		s.print("\nThere is nothing to finalize.")
	}
}
