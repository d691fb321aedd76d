package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/backup"
)

func init() { commands = append(commands, newSalvageCommand) }

func newSalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage FOLDER",
		Short: "Send a stopped node's claims to a running lab",
		Long: "Send the records and claims in a stopped node's folder, pending ones included, to a node\n" +
			"under the same authority key. Use it for a machine that has survived a lost lab, or that\n" +
			"was retired or revoked before it could hand over. The node verifies all of it, the folder\n" +
			"is not changed, and salvaging twice changes nothing. The lab keeps its own policy of expiry,\n" +
			"unless the folder has a later one that keeps all that it does, and more.",
		Example:           "  echomem salvage /var/lib/echomem",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}
	data := cmd.Flags().String("data", "", "as given to the stopped node's serve, if it was")
	asOperator := operatorFlag(cmd, "to bring claims from before the lab's horizon; it is the running node's, and not FOLDER")
	return withSession(cmd, func(s *session, args []string) error {
		return asOperator(s, func() error { return s.salvage(args[0], *data) })
	})
}

func (s *session) salvage(dir, data string) (err error) {
	stopped, err := node.OpenStopped(dir, data, slog.New(slog.NewTextHandler(s.notes, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopped.Close()) }()
	var read store.Report
	survivor := backup.Survivor{Name: stopped.Name(), Records: stopped.Records(), Each: func(far uint64, fn func(claim.ID, claim.Block) error) (err error) {
		mayHold := func(id claim.FindingID) bool {
			_, err := s.node.FindingNumbers(s.ctx, id.String())
			return client.StatusCode(err) != http.StatusNotFound
		}
		read, err = stopped.Salvage(s.ctx, store.FarHorizon{Clock: far, MayHold: mayHold}, fn)
		return err
	}}
	r, err := backup.Salvage(s.ctx, s.node.With(client.RetryFor(client.DefaultRetryFor)), survivor, func(id, cause string) { s.note("%s: %s", id, cause) })
	s.warnOfRestore(r.Restored)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	err = s.answer(r, s.view(), func() {
		s.print("Salvaged %s from %s: %d were new to the node, and %d wait for a parent.", terminal.Plural(r.Accepted+r.Pending, "claim"), survivor.Name, r.New, r.Pending)
	})
	if read.Lapsed > 0 {
		s.note("left out %s of findings from before the lab's far horizon, which it no longer has; to send them, first end or raise its total",
			terminal.Plural(int64(read.Lapsed), "claim"))
	}
	if r.LeftPolicy {
		s.note("left out a policy that %s has and this lab lacks, since it may be out of date; `echomem retain` sets one", survivor.Name)
	}
	for _, problem := range read.Problems {
		s.note("damaged: %s", problem)
	}
	if err == nil && r.Refused+int64(len(read.Problems)) > 0 {
		return fmt.Errorf("%s may not be wholly salvaged, so keep it: %d refused, and %s of damage", dir, r.Refused, terminal.Plural(len(read.Problems), "sign"))
	} else if err == nil && r.LeftLooser {
		return fmt.Errorf("the policy in %s is later than this lab's, and keeps some claims that the lab's drops; set the right one with `echomem retain`, and salvage again", dir)
	}
	return err
}
