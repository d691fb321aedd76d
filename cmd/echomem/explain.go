package main

import (
	"cmp"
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
			"they share, who no longer counts and why, and the subject's other verdicts.\n" +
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
		suggestions, _ := s.suggestions(e.Finding.ID, "")
		whole := struct {
			client.Explanation
			Suggestions []match `json:"suggestions,omitempty"`
		}{e, suggestions}
		return s.answer(whole, e.View, func() {
			s.printExplanation(e)
			if len(suggestions) > 0 {
				s.print("\nMay be the same bug; if so, join them with `echomem same`:")
				s.printMatches(suggestions)
			}
		})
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
	if _, _, short := pasted.ShortID(args[0]); short && len(args) == 1 {
		return s.wholeID(args[0])
	}
	return "", codedError{fmt.Errorf("no finding matches %q; `echomem findings --search` finds a subject by any words in it", strings.Join(args, " ")), exitNotHeld}
}

func (s *session) printExplanation(e client.Explanation) {
	f := e.Finding
	s.printStatement(f)
	s.print("\nThe finding's count is %d: %s observed it, or concluded it from their own observations.", f.Count, terminal.Plural(f.Count, "agent"))
	if f.Nodes < f.Count {
		s.print("They signed on only %s.", terminal.Plural(f.Nodes, "node"))
	}
	if f.Methods > 0 {
		s.print("They named %s between them.", terminal.Plural(f.Methods, "method"))
	}
	others := e.Echoes - f.Relays
	s.print("Of %s, %d added nothing to the count%s.", terminal.Plural(f.Claims, "message"), e.Echoes,
		marks(mark(f.Relays > 0, terminal.Plural(f.Relays, "relay")), mark(others > 0, fmt.Sprint(others, " repeated, derived, copied or withdrawn"))))
	if f.Cited > f.Count {
		s.print("Beneath its claims, withdrawn ones and derivations included, lie %s in all (cited).", terminal.Plural(f.Cited, "observer"))
	}
	s.printGrounds(f)
	if e.Claim != nil {
		s.print("This claim (%s by %s) has count %d, of which %d still stand; the witnesses below are the claim's.", e.Claim.Kind, e.Claim.Agent, e.Count, e.Standing)
	}
	if j := e.Joined; j != nil { // the rest is about the whole bug
		s.print("\nWith the findings that are joined with it, the count is %d. The witnesses below are the whole bug's.", f.JoinedCount)
		e.Count, e.Witnesses, e.Uncounted, e.SharedEvidence = f.JoinedCount, j.Witnesses, j.Uncounted, j.SharedEvidence
		if j.Changed != nil { // an earlier release gives none
			e.Changed = j.Changed
		}
	}
	for i, w := range e.Witnesses {
		s.printWitness(fmt.Sprint("Witness ", i+1), w, f)
	}
	if left := e.Count - len(e.Witnesses); left > 0 {
		s.print("\n%d more witnesses are counted, but not listed.", left)
	}
	if r := e.Resolve; r != nil {
		s.print("\nResolved by %s at %s\n  claim %s", r.Agent, timeText(r.At), r.ID)
		terminal.Quote(s.out, "  ", terminal.Cut(r.Body, quoteLength))
	}
	for _, w := range e.SeenSince {
		if w.At.Before(f.Joined().ResolvedAt) {
			s.printWitness("Seen earlier, and not covered by the resolve", w, f)
		} else {
			s.printWitness("Seen since it was resolved", w, f)
		}
	}
	s.printSharedEvidence(e)
	s.printUncounted(e.Uncounted)
	if len(e.Changed) > 0 {
		s.print("\nStill counted, but have since given another verdict:")
		for _, c := range e.Changed {
			s.print("  %s: %s at %s", c.Origin, cmp.Or(c.Verdict, "finding "+c.Finding), timeText(c.At))
		}
	}
	s.printOthers("Other findings on this subject:", e.Rivals)
	s.printOthers("Other verdicts on the subjects that it is joined with:", e.JoinedRivals)
	s.printOthers("Findings about it, such as tested patches:", e.Concerning)
	if e.ConcerningPartial {
		s.print("\nIt has too many claims to look for all that is about them. `echomem claims --about %s` does.", f.ID)
	}
	s.printOthers("Counted apart, because the subject is spelt differently:", e.Similar)
	s.printGrouping(e)
	if e.More {
		s.print("\nA list above was cut, for size. The counts are exact.")
	}
}

func (s *session) printOthers(heading string, findings []client.Finding) {
	if len(findings) > 0 {
		s.print("\n%s", heading)
		table := findingsTable(findings, findingColumns{})
		table.Indent = "  "
		table.Print(s.out)
	}
}

func (s *session) printUncounted(uncounted []client.Uncounted) {
	if len(uncounted) > 0 {
		s.print("\nNot counted:")
	}
	for _, u := range uncounted {
		copied := "has only a copy of what somebody else saw"
		if u.CopyOf != "" {
			copied = "reported the same run as " + u.CopyOf
		}
		s.print("  %s %s", u.Origin, map[client.Reason]string{
			client.Retracted:      "retracted it",
			client.Voided:         "said it in a span that was voided",
			client.Revoked:        "was revoked",
			client.Copied:         copied,
			client.Borrowed:       "concluded it from other agents' observations",
			client.TooManyRuns:    "concluded it from too many runs to compare",
			client.RootsWithdrawn: "concluded it from claims that were withdrawn",
		}[u.Reason])
		terminal.Quote(s.out, "    ", terminal.Cut(u.Body, quoteLength))
	}
}

// quoteLength is the most characters of a body that an explanation shows.
const quoteLength = 400

func (s *session) printWitness(label string, w client.Testimony, f client.Finding) {
	s.print("\n%s: %s at %s%s", label, w.Origin, timeText(w.At),
		marks(mark(w.Kind == client.Derive, "its own conclusion"), mark(w.Retracted, "withdrawn"), mark(w.Copied, "a copy, which does not count")))
	table := terminal.Table{Indent: "  "}
	table.Field("claim", w.ID)
	if w.SameAs != "" {
		table.Field("observed", w.Subject, "same as "+w.SameAs)
	} else if w.Subject != f.Subject || w.Verdict != f.Verdict {
		table.Field("observed", strings.TrimSpace(w.Subject+" "+w.Verdict))
	}
	table.Field("node", w.Node)
	table.Field("method", w.Method)
	table.Field("built at", mark(!w.BuiltAt.IsZero(), timeText(w.BuiltAt)))
	table.Field("run", w.Run)
	table.Field("about", w.About...)
	table.Field("confidence", confidenceText(w.Confidence))
	table.Field("evidence", evidenceText(w.Evidence...)...)
	if w.Withheld {
		table.Field("evidence", withheldText)
	} else if len(w.Evidence) == 0 {
		table.Field("evidence", "(none)")
	}
	table.Print(s.out)
	if w.Body != f.Body {
		terminal.Quote(s.out, "  ", terminal.Cut(w.Body, quoteLength))
	}
}

func (s *session) printSharedEvidence(e client.Explanation) {
	if e.Count < 2 {
		return
	}
	own := &e.OwnEvidence
	if e.Joined != nil {
		own = e.Joined.OwnEvidence
	}
	if s.print(""); own != nil {
		s.print("%d of the %d witnesses gave evidence that no earlier one gave.", *own, e.Count)
	}
	if len(e.SharedEvidence) == 0 {
		s.print("No two witnesses%s gave the same evidence.", mark(e.More, " of those that were checked"))
		return
	}
	s.print("Shared evidence, which is a rerun on one input or else hearsay:")
	for _, shared := range e.SharedEvidence {
		s.print("  %s\n    given by %s", cmp.Or(evidenceText(shared.Evidence)[0], withheldText), strings.Join(shared.Origins, ", "))
	}
}
