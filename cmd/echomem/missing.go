package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// A missingParent is a claim that the node has in no form, with the pending claims that cite it.
type missingParent struct {
	ID      string   `json:"id"`
	Waiting int      `json:"waiting"`
	CitedBy []string `json:"cited_by"`
}

func newPendingMissingCommand() *cobra.Command {
	return withReadSession(&cobra.Command{
		Use:   "missing",
		Short: "List the parents that must be sent again to release the pending claims",
		Long: "List the claims that this node's pending claims cite and that it does not have, oldest first.\n" +
			"After the loss of a zone, these are the 202s that were lost with it. An agent that sends the\n" +
			"same request again, with the same `at` and under the same key, makes the same claim.",
		Args: arguments(0, 0),
	}, func(s *session, _ []string) error {
		missing, err := missingParents(s)
		if err != nil {
			return err
		}
		return s.answer(struct {
			Missing []missingParent `json:"missing"`
		}{missing}, s.view(), func() {
			if len(missing) == 0 {
				s.print("No parent is missing.")
			}
			for _, m := range missing {
				s.print("%s\n  cited in %s, by %s", m.ID, terminal.Plural(m.Waiting, "pending claim"), strings.Join(m.CitedBy, ", "))
			}
		})
	})
}

func missingParents(s *session) ([]missingParent, error) {
	cited, pending := map[string]missingParent{}, map[string]bool{}
	for c, err := range s.node.AllClaims(s.ctx, client.ClaimQuery{Pending: true}) {
		if err != nil {
			return nil, err
		}
		pending[c.ID] = true
		for _, id := range c.Missing {
			m := cited[id]
			m.ID, m.Waiting = id, m.Waiting+1
			if !slices.Contains(m.CitedBy, c.Agent) {
				m.CitedBy = append(m.CitedBy, c.Agent)
			}
			cited[id] = m
		}
	}
	missing := []missingParent{}
	for _, id := range slices.Sorted(maps.Keys(cited)) {
		if !pending[id] {
			missing = append(missing, cited[id])
		}
	}
	return missing, nil
}
