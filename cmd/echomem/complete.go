package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// completeSubjects offers the subjects that the node knows.
func completeSubjects(cmd *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return completeFindings(cmd, client.FindingQuery{Prefix: prefix}, func(f client.Finding) string { return f.Subject })
}

// completeStatement completes the arguments SUBJECT and VERDICT.
func completeStatement(cmd *cobra.Command, args []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	switch len(args) {
	case 0:
		return completeSubjects(cmd, args, prefix)
	case 1:
		return completeFindings(cmd, client.FindingQuery{Subject: args[0]}, func(f client.Finding) string { return f.Verdict })
	}
	return nil, cobra.ShellCompDirectiveNoFileComp
}

// completeFindings offers nothing if the node is slow or away. It leaves out text
// that a shell might expand or a terminal obey.
func completeFindings(cmd *cobra.Command, query client.FindingQuery, part func(client.Finding) string) ([]cobra.Completion, cobra.ShellCompDirective) {
	node, err := client.FromEnv(client.RetryFor(0), client.Stale())
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
	defer cancel()
	query.Limit = 200
	page, _ := node.Findings(ctx, query)
	var offers []cobra.Completion
	for _, finding := range page.Findings {
		text := part(finding)
		if text != "" && text == terminal.Line(text) && !strings.ContainsAny(text, "$`<>") && !slices.Contains(offers, text) {
			offers = append(offers, text)
		}
	}
	return offers, cobra.ShellCompDirectiveNoFileComp
}

func completeFiles(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}
