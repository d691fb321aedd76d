package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/query"
)

// A void's search reads this node's store. That it finds nothing means something only if the store has all that the agent
// has published. So each node that may have signed for the agent must be accounted for, and any that is not is a doubt.

var errWaitsThere = errors.New("has pending claims of the agent, so run this there")

// unsearchedHomes returns those doubts.
func (s *server) unsearchedHomes(j *job, search *voidSearch) (doubts []string) {
	for _, home := range s.Registry.View().Homes(search.agent, search.since) {
		if err := s.accountFor(j, home, search); err != nil {
			doubts = append(doubts, fmt.Sprintf("%s, a node that has signed for the agent, %v", home.Name, err))
		}
	}
	return doubts
}

// accountFor fails, with the end of a sentence, unless this node's store has all of a node's claims that the search is for.
func (s *server) accountFor(j *job, home identity.Node, search *voidSearch) error {
	if home.Name == s.Node {
		if j.peers.Doubted || s.lacksShown() || !s.awaitAcknowledged(j, home) {
			return errors.New("may lack some of its agents' claims, so run this again once it has caught up with every node, or those that are gone are retired")
		}
		return nil
	}
	switch {
	case home.Retired:
		return errors.New("is retired, and may bring more if it starts again without having been drained")
	case home.Ephemeral:
		return errors.New("is ephemeral, and may hold more, so run this there if it still runs")
	case s.Mesh.Health()[home.Name].State == health.Silent:
		return errors.New("is away, and may hold more, so run this there once it is back")
	}
	// The pool comes before the log, or a claim that is released meanwhile would be in neither.
	if err := s.searchPool(j, home.Name, search); errors.Is(err, errWaitsThere) {
		return err
	} else if err != nil {
		return fmt.Errorf("may hold more, and its pool cannot be read (%w), so run this there", err)
	}
	if !s.awaitAcknowledged(j, home) {
		return errors.New("may have acknowledged claims that this node lacks, so run this there")
	}
	return nil
}

func (s *server) awaitAcknowledged(ctx context.Context, n identity.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, coverage.Lifetime)
	defer cancel()
	return s.Mesh.AwaitAcknowledged(ctx, n)
}

// searchPool gives errWaitsThere if another node has a pending claim of the agent that no void covers, this one included.
func (s *server) searchPool(ctx context.Context, node string, search *voidSearch) error {
	return s.eachLeftInPool(ctx, node, search, func(stray) error { return errWaitsThere })
}

// A stray is a pending claim of the agent in another node's pool. node signed it.
type stray struct {
	identity.NamedClaim
	node string
}

// mostPoolReads is how many pools findStrays reads at once.
const mostPoolReads = 16

// findStrays returns those that this node lacks, since a restore may put a pending claim in any pool. It passes over a node that
// does not answer, so that a dead machine which never signed for the agent fails no void.
func (s *server) findStrays(ctx context.Context, search *voidSearch) (map[claim.ID]stray, error) {
	var adding sync.Mutex
	strays, states := map[claim.ID]stray{}, s.Mesh.Health()
	add := func(c stray) error {
		if _, err := s.Queries.Claim(c.ID); err != nil {
			adding.Lock()
			defer adding.Unlock()
			strays[c.ID] = c
		}
		return nil
	}
	var readers errgroup.Group
	readers.SetLimit(mostPoolReads)
	for _, n := range s.Registry.View().Permanent() {
		if n.Name != s.Node && states[n.Name].State != health.Silent {
			readers.Go(func() error {
				_ = s.eachLeftInPool(ctx, n.Name, search, add)
				return ctx.Err()
			})
		}
	}
	err := readers.Wait()
	return strays, err
}

// addStrays treats them as a search does this node's own pending claims.
func (s *server) addStrays(found *query.Misdated, search *voidSearch, strays map[claim.ID]stray) {
	for _, c := range found.Named {
		delete(strays, c.ID) // it has come meanwhile
	}
	for _, id := range slices.SortedFunc(maps.Keys(strays), claim.ID.Compare) {
		found.AddPending(strays[id].NamedClaim, len(search.spans) > 0, strays[id].node == s.Node)
	}
}

func (s *server) eachLeftInPool(ctx context.Context, node string, search *voidSearch, fn func(stray) error) error {
	var process uint64
	for from, more := uint32(0), true; more; more = from != 0 {
		page, err := s.Mesh.ReadPool(ctx, node, from)
		if err != nil {
			return err
		} else if from != 0 && page.Process != process {
			return errors.New("it has restarted")
		}
		view := s.Registry.View()
		for _, b := range page.Blocks {
			if c, left := search.leaves(view, b); left {
				if err := fn(c); err != nil {
					return err
				}
			}
		}
		from, process = page.Next, page.Process
	}
	return nil
}

// leaves reports whether a block is the agent's, and would stand if the void did not name it.
func (v *voidSearch) leaves(view *identity.View, b claim.Block) (stray, bool) {
	c, id, err := claim.DecodeInPlace(b.Payload)
	if err != nil || c.Kind == claim.Relay {
		return stray{}, false
	}
	signer, _ := view.Signer(c.Enrolment)
	if signer.Origin != v.agent || signer.RevokedAt != 0 {
		return stray{}, false
	}
	covers := func(void identity.Void) bool { return void.Covers(c.At) || slices.Contains(void.Named(), id) }
	left := !slices.ContainsFunc(v.spans, covers) && !slices.ContainsFunc(signer.Voids, covers)
	return stray{identity.NamedClaim{ID: id, At: c.At}, signer.Node}, left
}
