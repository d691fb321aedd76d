package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newRosterCommand) }

func newRosterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roster",
		Short: "List the lab's nodes and their agents",
		Long: "List the lab's nodes and their unrevoked agents.\n\n" +
			"The roster is the nodes whose state is member, running or not. The others follow:\n" +
			"unannounced (enrolled, and never yet run), retired and revoked.",
		Args: arguments(0, 0),
	}
	withHealth := cmd.Flags().Bool("health", false, "say which nodes are ok, slow, catching up or silent, the unwell first")
	return withReadSession(cmd, func(s *session, _ []string) error {
		if *withHealth {
			roster, err := s.node.RosterHealth(s.ctx)
			if err != nil {
				return err
			}
			return s.answer(roster, s.view(), func() { healthTable(roster.Nodes).Print(s.out) })
		}
		roster, err := s.node.Roster(s.ctx)
		if err != nil {
			return err
		}
		return s.answer(roster, s.view(), func() {
			slices.SortFunc(roster.Nodes, func(a, b client.Member) int { return strings.Compare(a.Name, b.Name) })
			var table terminal.Table
			members := slices.Concat(roster.Nodes, roster.OffRoster)
			row := zonedRows(&table, members)
			row("ZONE", "NODE", "STATE", "PEER", "VERSION", "AGENTS")
			for _, member := range members {
				row(member.Zone, member.Name, member.State+marks(mark(member.Ephemeral, "ephemeral")), member.Peer, cmp.Or(member.Version, "-"), strings.Join(member.Agents, " "))
			}
			table.Print(s.out)
		})
	})
}

// zonedRows returns a function that adds a row, with the zone as its third cell if any member has one.
func zonedRows(table *terminal.Table, members []client.Member) func(zone string, cells ...any) {
	zoned := slices.ContainsFunc(members, func(m client.Member) bool { return m.Zone != "" })
	return func(zone string, cells ...any) {
		if zoned {
			cells = slices.Insert(cells, 2, any(cmp.Or(zone, "-")))
		}
		table.Row(cells...)
	}
}

func healthTable(members []client.Member) *terminal.Table {
	table := new(terminal.Table)
	row := zonedRows(table, members)
	row("ZONE", "NODE", "HEALTH", "WHY", "SEEN", "PEER", "VERSION", "WARNINGS")
	for _, m := range members {
		seen := "-"
		if m.SeenAt != nil {
			seen = timeText(*m.SeenAt)
		}
		row(m.Zone, m.Name, string(m.Health)+marks(mark(m.Ephemeral, "ephemeral")), cmp.Or(m.Why, "-"), seen, m.Peer, cmp.Or(m.Version, "-"), strings.Join(m.Warnings, ". "))
	}
	return table
}
