package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newDrainCommand) }

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain",
		Short: "Wait until all that this node holds is safe on other hosts",
		Long: "Wait until this node's whole log and pending pool are flushed on two other hosts, or\n" +
			"on the only one. Run it before you stop a node for good, wipe it or retire it, and\n" +
			"go on only if its exit code is 0. Stop the node's agents first: it does not cover\n" +
			"what they publish afterwards.\n\n" +
			"A drained node is no other's second copy, nor a host in another's drain. So several\n" +
			"may be drained at once, but never all. For a lab's last node, use export.\n\n" +
			"That lasts until its data/ is wiped or it is rekeyed. To keep it as it is,\n" + mesh.HowToStay + ".",
		Example: "  ECHOMEM_API=http://127.0.0.1:7400 echomem drain --dir /var/lib/echomem && systemctl stop echomem",
		Args:    arguments(0, 0),
	}
	dir := cmd.Flags().String("dir", "", "the node's folder, whose operator.token proves that you are its operator")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	timeout := cmd.Flags().Duration("timeout", 0, "give up after this long, with exit code 3 (default never)")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		target, err := nodeToDrain(*dir)
		if err != nil {
			return err
		}
		s := &session{ctx: cmd.Context(), node: target, out: cmd.OutOrStdout(), notes: cmd.ErrOrStderr(), json: *asJSON}
		if *timeout > 0 {
			var cancel func()
			s.ctx, cancel = context.WithTimeout(s.ctx, *timeout)
			defer cancel()
		}
		return drain(s)
	}
	return cmd
}

// nodeToDrain needs no agent, since a node that is going may have none left.
func nodeToDrain(dir string) (*client.Client, error) {
	api := strings.TrimSpace(os.Getenv("ECHOMEM_API"))
	if api == "" {
		return nil, errors.New("ECHOMEM_API must be the node's address, such as http://127.0.0.1:7400")
	}
	token, err := node.ReadOperatorToken(dir)
	return client.New(api, "", client.Operator(token), client.RetryFor(patience)), err
}

func drain(s *session) error {
	const betweenCalls = 500 * time.Millisecond
	for reason := "the time ran out before the node answered, which it does within seconds"; ; time.Sleep(betweenCalls) {
		answer, err := s.node.Drain(s.ctx)
		switch {
		case err == nil && answer.Drained:
			return s.answer(answer, client.View{}, s.saying("Drained: all that the node holds is flushed on %s.\nIf it is to stay after all, %s.",
				terminal.Line(strings.Join(answer.Holders, " and ")), mesh.HowToStay))
		case err == nil && answer.NoHolder:
			reason = answer.Reason
			fallthrough
		case s.ctx.Err() != nil:
			return codedError{fmt.Errorf("the node is not drained, so keep its disk: %s", terminal.Line(reason)), exitTemporary}
		case err != nil:
			return fmt.Errorf("the node is not drained, so keep its disk: %w", err)
		case answer.Reason != reason:
			reason = answer.Reason
			s.note("Not drained yet: %s", reason)
		}
	}
}
