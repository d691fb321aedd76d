package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/backup"
)

func init() { commands = append(commands, newExportCommand) }

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the node's records and accepted claims to a file",
		Long: "Write the node's signed records and accepted claims to a file that `echomem restore`\n" +
			"reads. The file appears only once it is whole. If the one that it would replace holds\n" +
			"a claim which it lacks, that one is kept as FILE.kept-TIME. Unless the lab has had a\n" +
			"policy, such a claim is lost, and the command then fails.\n" +
			"It has what the connected nodes held at the header's synced_at. The command warns of\n" +
			"absent nodes, and of any that were refilled without a drain.\n" +
			"With - it goes to standard output, and the summary to standard error. It holds no\n" +
			"key, no token and no pending claim.\n\n" +
			"With --finding it writes a proof of that finding alone, which `echomem verify` checks\n" +
			"with no node: its claims, their ancestors, and what decides which of them stand.",
		Example:           "  echomem export lab.jsonl\n  echomem export --finding ID proof.jsonl",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}
	asOperator := operatorFlag(cmd, forWithheld)
	finding := cmd.Flags().String("finding", "", "write only a proof of the finding with this id")
	export := func(s *session, args []string) (err error) {
		if cmd.Flags().Changed("finding") {
			return exportProof(s, *finding, args[0])
		}
		progress := terminal.NewProgress(s.notes, "blocks exported")
		var exported backup.Exported
		if args[0] == "-" {
			exported, err = backup.Export(s.ctx, s.node, s.out, progress.Set)
			s.out = s.notes
		} else if info, statErr := os.Stat(args[0]); statErr == nil && !info.Mode().IsRegular() {
			err = notPlainFile(args[0])
		} else {
			exported, err = backup.ExportFile(s.ctx, s.node, args[0], progress.Set, func(note string) { progress.Clear(); noteTo(cmd)(note) })
		}
		progress.Clear()
		if err != nil {
			return err
		}
		s.warnOfRefills(exported.Refilled)
		return s.answer(exported, exported.View, func() {
			s.print("Exported %s and %s from %s.", terminal.Plural(exported.Blocks, "block"), terminal.Plural(exported.Records, "record"), exported.Node)
			if exported.Horizon != nil {
				s.print("Of the claims from before %s, it holds only those that the policy keeps.", timeText(*exported.Horizon))
			}
		})
	}
	return withReadSession(cmd, func(s *session, args []string) error {
		return asOperator(s, func() error { return export(s, args) })
	})
}

// mostRefillsNamed keeps the warning of a large lab to a few lines. The export's header has them all.
const mostRefillsNamed = 5

func (s *session) warnOfRefills(refilled []backup.Refill) {
	if len(refilled) == 0 {
		return
	}
	var named []string
	for _, refill := range refilled[:min(len(refilled), mostRefillsNamed)] {
		named = append(named, refill.Node+" at "+timeText(refill.At))
	}
	if more := len(refilled) - len(named); more > 0 {
		named = append(named, fmt.Sprintf("and %d more", more))
	}
	s.note("warning: these nodes were refilled without a drain, so the export lacks any claim that only their lost disks held: %s", strings.Join(named, ", "))
}

func notPlainFile(path string) error {
	return errors.New(path + " is not a plain file; give - to write to standard output")
}

const forWithheld = "once any claim is withheld"

// operatorFlag adds --dir to a command that copies every claim. The result does that work with the folder's token.
func operatorFlag(cmd *cobra.Command, needed string) func(s *session, work func() error) error {
	dir := cmd.Flags().String("dir", "", "the node's folder, whose operator.token is needed "+needed)
	return func(s *session, work func() error) error {
		if *dir != "" {
			if err := s.asOperator(*dir); err != nil {
				return err
			}
		}
		err := work()
		if client.TypeOf(err) == client.ProblemNotOperator && *dir == "" {
			return fmt.Errorf("%w\n--dir names the folder that holds the node's operator.token", err)
		}
		return err
	}
}
