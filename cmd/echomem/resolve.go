package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
)

func init() { commands = append(commands, newResolveCommand) }

func newResolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve FINDING|CLAIM|--subject SUBJECT",
		Short: "Say that a finding is dealt with",
		Long: "Say that a finding is dealt with, as when its bug is fixed. A claim stands for its finding.\n\n" +
			"Its count stays. It closes the sightings that the node holds, and any other raises the open\n" +
			"count again: `findings --open` and `watch --open` go by that. To undo, retract the resolve.\n\n" +
			"--at gives the time of the fix's commit, so that a crash with an earlier --built-at stays\n" +
			"closed. It is needed once the finding has a --built-at.",
		Example: "  echomem resolve $finding --body 'fixed in 9f2c1e'\n  echomem resolve --subject \"$subject\"",
		Args:    arguments(0, 1),
	}
	flags := newPublishFlags(cmd, client.Resolve)
	subject := cmd.Flags().String("subject", "", "in place of a finding, resolve every verdict on this subject, and on those that are joined with it")
	return withSession(cmd, func(s *session, args []string) error {
		if (*subject == "") == (len(args) == 0) {
			return fmt.Errorf("give either a finding, a claim or --subject; usage: %s", cmd.UseLine())
		} else if *subject != "" {
			return resolveSubject(s, flags, *subject)
		}
		id, sort, err := s.anyID(args[0])
		if err != nil {
			return err
		}
		if sort == pasted.Finding {
			flags.request.Finding = id
			return flags.publish(s)
		}
		// A relay cannot be the parent, but its source can. A claim that the node lacks is left to the publish.
		if held, err := s.node.With(client.Stale()).Claim(s.ctx, id); err == nil && held.Source != "" {
			id = held.Source
		} else if err != nil && client.StatusCode(err) == 0 {
			return err
		}
		flags.request.Parents = []string{id}
		return flags.publish(s)
	})
}
