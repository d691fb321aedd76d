package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newExplainCommand) }

func newExplainCommand() *cobra.Command {
	return withReadSession(&cobra.Command{
		Use:   "explain CLAIM | FINDING | SUBJECT [VERDICT]",
		Short: "Say why a count is what it is",
		Long: "Say why a count is what it is: the witnesses, their evidence, any evidence that\n" +
			"they share, how many messages were echoes, and the subject's other verdicts.\n" +
			"A subject alone stands for its finding with the highest count.",
		Example:           "  echomem explain CVE-2031-0042 exploitable",
		Args:              arguments(1, 2),
		ValidArgsFunction: completeStatement,
	}, func(s *session, args []string) error {
		id, err := idToExplain(s, args)
		if err != nil {
			return err
		}
		e, err := s.node.Explain(s.ctx, id)
		if err != nil {
			return err
		}
		return s.answer(e, e.View, func() { s.printExplanation(e) })
	})
}

// idToExplain takes an id as it is, and looks anything else up as a subject. A
// subject may be a file's hash, which looks like a finding id, so that is tried first.
func idToExplain(s *session, args []string) (string, error) {
	id, sort, _ := pasted.ID(args[0])
	if sort == pasted.Claim && len(args) == 1 {
		return id, nil
	}
	if claim.NormalSubject(args[0]) == "" {
		return "", errors.New("the subject or id is empty")
	}
	query := client.FindingQuery{Limit: client.MaxLimit}
	selectStatement(&query, args)
	var best client.Finding
	for finding, err := range s.node.AllFindings(s.ctx, query) {
		if err != nil {
			return "", err
		}
		if finding.Count >= best.Count {
			best = finding
		}
	}
	if best.ID != "" {
		return best.ID, nil
	}
	if sort == pasted.Finding && len(args) == 1 {
		return id, nil
	}
	return "", codedError{fmt.Errorf("no finding matches %q; `echomem findings --prefix` finds a subject from its beginning", strings.Join(args, " ")), exitNotHeld}
}

func (s *session) printExplanation(e client.Explanation) {
	f := e.Finding
	s.printStatement(f)
	s.print("\nThe finding's count is %d: %s observed it first-hand.", f.Count, terminal.Plural(f.Count, "agent"))
	s.print("Of %s, %d added nothing to the count%s.", terminal.Plural(f.Claims, "message"), e.Echoes, echoKinds(e))
	if f.Cited > f.Count {
		s.print("Through derivations from other statements it rests on %s in all (cited).", terminal.Plural(f.Cited, "observer"))
	}
	if e.Claim != nil {
		s.print("This claim (%s by %s) has count %d; the witnesses below are the claim's.", e.Claim.Kind, e.Claim.Agent, e.Count)
	}
	for i, w := range e.Witnesses {
		s.printWitness(i+1, w, f)
	}
	if left := e.Count - len(e.Witnesses); left > 0 {
		s.print("\n%d more witnesses are counted, but not listed or checked for shared evidence.", left)
	}
	s.printSharedEvidence(e)
	if len(e.Rivals) > 0 {
		s.print("\nOther findings on this subject:")
		table := findingsTable(e.Rivals, false)
		table.Indent = "  "
		table.Print(s.out)
	}
}

// echoKinds says what the echoes were, in brackets, if there were any.
func echoKinds(e client.Explanation) string {
	var kinds []string
	if e.Finding.Relays > 0 {
		kinds = append(kinds, terminal.Plural(e.Finding.Relays, "relay"))
	}
	if others := e.Echoes - e.Finding.Relays; others > 0 {
		kinds = append(kinds, fmt.Sprintf("%d repeated, derived or revoked", others))
	}
	if kinds == nil {
		return ""
	}
	return " (" + strings.Join(kinds, "; ") + ")"
}

func (s *session) printWitness(number int, w client.Testimony, f client.Finding) {
	s.print("\nWitness %d: %s at %s", number, w.Origin, timeText(w.At))
	table := terminal.Table{Indent: "  "}
	table.Field("claim", w.ID)
	if w.Subject != f.Subject || w.Verdict != f.Verdict {
		table.Field("observed", strings.TrimSpace(w.Subject+" "+w.Verdict))
	}
	table.Field("confidence", confidenceText(w.Confidence))
	table.Field("evidence", evidenceText(w.Evidence...)...)
	if len(w.Evidence) == 0 {
		table.Field("evidence", "(none)")
	}
	table.Print(s.out)
	if w.Body != f.Body {
		terminal.Quote(s.out, "  ", terminal.Cut(w.Body, 400))
	}
}

func (s *session) printSharedEvidence(e client.Explanation) {
	if len(e.SharedEvidence) == 0 {
		if len(e.Witnesses) > 1 {
			s.print("\nNo two witnesses gave the same evidence.")
		}
		return
	}
	s.print("\nShared evidence, so these witnesses may not be independent:")
	for _, shared := range e.SharedEvidence {
		s.print("  %s\n    given by %s", evidenceText(shared.Evidence)[0], strings.Join(shared.Origins, ", "))
	}
}
