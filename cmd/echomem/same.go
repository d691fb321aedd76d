package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newSameCommand) }

func newSameCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "same SUBJECT|FINDING|CLAIM --as SUBJECT|FINDING|CLAIM",
		Short: "Say that two subjects are one bug",
		Long: "Say that two subjects are one bug. An id stands for its subject.\n\n" +
			"The link holds while agents on two nodes, or one curator, stand by it. The subjects'\n" +
			"findings then share a joined count: `findings --joined` and `watch --joined` go by that.\n" +
			"To undo, retract the claim.",
		Example:    "  echomem same $finding --as $other --body 'one missing bound in copy_row'",
		SuggestFor: []string{"join", "merge", "duplicate"},
		Args:       arguments(1, 1),
	}
	flags := newPublishFlags(cmd, client.Observe)
	flags.dropFlags("finding", "built-at")
	other := cmd.Flags().String("as", "", "the other `subject`, or the id of one of its findings or claims")
	cmd.Flags().Lookup("body").Usage = "why they are one bug"
	cobra.CheckErr(cmd.MarkFlagRequired("as"))
	return withSession(cmd, func(s *session, args []string) (err error) {
		if flags.request.Subject, err = s.subjectOf(args[0]); err != nil {
			return err
		}
		if flags.request.SameAs, err = s.subjectOf(*other); err != nil {
			return fmt.Errorf("--as: %w", err)
		}
		return flags.publish(s)
	})
}

// dropFlags hides and refuses some flags of an observation.
func (p *publishFlags) dropFlags(names ...string) {
	for _, name := range names {
		cobra.CheckErr(p.cmd.Flags().MarkHidden(name))
	}
	p.cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		for _, name := range names {
			if cmd.Flags().Changed(name) {
				return fmt.Errorf("unknown flag: --%s", name)
			}
		}
		return nil
	}
}

// subjectOf returns the subject that an argument names. A subject may be a file's hash, which looks like a finding id, so that is tried first.
func (s *session) subjectOf(text string) (string, error) {
	if claim.NormalSubject(text) == "" {
		return "", errors.New("the subject or id is empty")
	}
	node := s.node.With(client.Stale())
	page, err := node.FirstFindings(s.ctx, client.FindingQuery{Subject: text, Limit: 1})
	if err != nil || len(page.Findings) > 0 {
		return text, err
	}
	_, _, short := pasted.ShortID(text)
	if _, _, err := pasted.ID(text); err != nil && !short {
		s.note("warning: no finding has the subject %q yet", text)
		return text, nil
	}
	id, sort, err := s.anyID(text)
	if err != nil {
		return "", err
	}
	var subject, sameAs string
	if sort == pasted.Claim {
		var c client.Claim
		c, err = node.Claim(s.ctx, id)
		subject, sameAs = c.Subject, c.SameAs
	} else {
		var f client.FindingDetail
		f, err = node.FindingNumbers(s.ctx, id)
		subject, sameAs = f.Subject, f.SameAs
	}
	if client.StatusCode(err) == http.StatusNotFound {
		return "", fmt.Errorf("nothing was published: %w", err)
	} else if sameAs != "" {
		return "", fmt.Errorf("%s is of a link; to stand by that, use `echomem observe --finding`", id)
	}
	return subject, err
}

// printGrouping is the part of an explanation that is about links.
func (s *session) printGrouping(e client.Explanation) {
	if e.GroupTooLarge {
		s.print("\nIt is not joined: links connect its subject with more than %d. Retract those that are wrong.", client.MaxJoined)
	}
	s.printOthers("Joined as one bug, oldest first:", e.Members)
	for _, link := range e.Links {
		s.print("\nLink %s: %s.", link.ID, link.Joining())
		s.print("  %s\n  %s", terminal.Line(link.Subject), terminal.Line(link.SameAs))
		for _, by := range link.By {
			s.print("  by %s%s on %s at %s", by.Origin, marks(mark(by.Curator, "curator")), by.Node, timeText(by.At))
			s.print("    claim %s", by.ID)
			terminal.Quote(s.out, "    ", terminal.Cut(by.Body, quoteLength))
		}
	}
	s.printOthers("Not joined, but differing only in a line or a caller. If one is the same bug, say so with `echomem same`:", e.Alike)
}
