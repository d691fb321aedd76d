package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var (
		dir, trust string
		asJSON     bool
		withClaims bool
		signedOnly bool
	)
	cmd := &cobra.Command{
		Use:   "verify {--dir NODE_DIR | FILE --trust KEY}",
		Short: "Recheck a stopped node, or the proof of a finding",
		Long: "Recheck a stopped node's hashes, signatures, ancestors and counts. The exit code is 0 if it is sound.\n\n" +
			"With FILE, check a proof from `echomem export --finding` against a lab's key, and count\n" +
			"its finding. That needs no node. It names the node that signed the proof, and how\n" +
			"much of the lab that covered.",
		Args:              arguments(0, 1),
		ValidArgsFunction: completeFiles,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && dir == "" {
				return verifyProof(cmd, args[0], trust, asJSON, withClaims, signedOnly)
			}
			if len(args) == 1 || dir == "" {
				return errors.New("give either --dir NODE_DIR, or FILE and --trust KEY")
			}
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			progress := terminal.NewProgress(cmd.ErrOrStderr(), "checked")
			report, err := node.VerifyApart(cmd.Context(), dir, cmd.Flag("data").Value.String(), log, func(done, total uint64) { progress.Set(int64(done), int64(total)) })
			progress.Clear()
			if err != nil {
				return err
			}
			out, sound := cmd.OutOrStdout(), len(report.Problems) == 0
			switch {
			case asJSON:
				err = terminal.JSON(out, map[string]any{
					"sound": sound, "claims": report.Claims, "pending": report.Pending, "problems": append([]string{}, report.Problems...),
				})
			case sound:
				terminal.Printf(out, "Sound: %s, and %d pending.", terminal.Plural(int64(report.Claims), "claim"), report.Pending)
			default:
				for _, problem := range report.Problems {
					terminal.Printf(out, "%s", problem)
				}
			}
			if !sound {
				return fmt.Errorf("%s is not sound: %s", dir, terminal.Plural(len(report.Problems), "problem"))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder")
	cmd.Flags().String("data", "", "as given to serve, if it was")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().StringVar(&trust, "trust", "", "with FILE: the lab's key, which is the authority in a node's status")
	cmd.Flags().BoolVar(&withClaims, "claims", false, "with FILE: print the text of every claim in it")
	cmd.Flags().BoolVar(&signedOnly, "signed", true, "with FILE: refuse an unsigned proof; --signed=false takes one, as releases up to 0.5.0 wrote")
	cmd.MarkFlagsMutuallyExclusive("claims", "dir")
	cmd.MarkFlagsMutuallyExclusive("signed", "dir")
	cmd.MarkFlagsMutuallyExclusive("trust", "dir")
	cmd.MarkFlagsMutuallyExclusive("trust", "data")
	return cmd
}
