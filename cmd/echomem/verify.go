package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var (
		dir    string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "verify --dir NODE_DIR",
		Short: "Recheck a stopped node's hashes, signatures, ancestors and counts",
		Long:  "Recheck a stopped node's hashes, signatures, ancestors and counts. The exit code is 0 if it is sound.",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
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
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
