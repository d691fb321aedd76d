package main

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pattern"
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

// plainWord matches what every shell reads as one word, unquoted, and no command as a flag. So does each
// start of it, which matters since bash puts the common start of several offers on the line as it is.
var plainWord = pattern.Lazy(`^[\pL\pN][-\pL\pM\pN_./:+@]*$`)

// completeFindings offers nothing if the node is slow or away, and of agents' text only plain words.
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
		if plainWord().MatchString(text) && text == terminal.Line(text) && !slices.Contains(offers, text) {
			offers = append(offers, text)
		}
	}
	return offers, cobra.ShellCompDirectiveNoFileComp
}

func completeFiles(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}

// mendFishScript makes the script for fish quote the words on the line. Cobra's takes their quotes off and
// then evaluates them, which would run a subject that was pasted there.
func mendFishScript(root *cobra.Command) {
	root.InitDefaultCompletionCmd("completion")
	fish, _, err := root.Find([]string{"completion", "fish"})
	cobra.CheckErr(err)
	fish.RunE = func(cmd *cobra.Command, _ []string) error {
		var script strings.Builder
		bare, _ := cmd.Flags().GetBool("no-descriptions")
		if err := root.GenFishCompletion(&script, !bare); err != nil {
			return err
		}
		_, err := io.WriteString(cmd.OutOrStdout(), strings.ReplaceAll(script.String(), "(commandline -opc)", "(string escape -- (commandline -opc))"))
		return err
	}
}
