package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// helpGroups sorts the commands by what their user is doing. Cobra lists the rest after them.
var helpGroups = []struct {
	title    string
	commands []string
}{
	{"Publish:", []string{"observe", "relay", "derive", "retract", "resolve", "same", "import", "mcp"}},
	{"Read:", []string{"findings", "similar", "explain", "fetch", "show", "claims", "next", "compare", "watch", "status"}},
	{"Run a lab:", []string{"demo", "cluster", "serve", "found", "enrol", "drain", "retire", "roster", "zones", "upgrade", "agents"}},
	{"Decide what counts and what is kept:", []string{"revoke", "void", "withhold", "retain"}},
	{"Check and repair:", []string{"verify", "diff", "pending", "backup", "export", "covers", "restore", "salvage", "load"}},
}

func groupCommands(root *cobra.Command) {
	for _, group := range helpGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, cmd := range root.Commands() {
			if slices.Contains(group.commands, cmd.Name()) {
				cmd.GroupID = group.title
			}
		}
	}
}
