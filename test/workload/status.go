package workload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// unrevoked returns the first of the node's agents whose token still works, and what it read at path.
func unrevoked(ctx context.Context, node httpapi.Node, path string) (agent int, status httpapi.Status) {
	for agent = range node.Agents {
		reply, err := node.As(agent).Call(ctx, http.MethodGet, path, nil, &status)
		if err != nil {
			return agent, httpapi.Status{Node: node.Name, State: err.Error()}
		}
		if reply.Code == http.StatusOK {
			return agent, status
		}
		status = (httpapi.Status{Node: node.Name, State: reply.String()})
		if reply.Code != http.StatusForbidden {
			break
		}
	}
	return agent, status
}

// Statuses asks all nodes at once, for their digests of the ids older than
// before, or of all if that is 0. A node that fails has the error as its State.
func Statuses(ctx context.Context, nodes []httpapi.Node, before history.Time) []httpapi.Status {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	path := "/v1/status"
	if before != 0 {
		path += "?before=" + before.String()
	}
	statuses := make([]httpapi.Status, len(nodes))
	var asked sync.WaitGroup
	for i, node := range nodes {
		asked.Go(func() { _, statuses[i] = unrevoked(ctx, node, path) })
	}
	asked.Wait()
	return statuses
}

func sameDigest(statuses []httpapi.Status) bool {
	return !slices.ContainsFunc(statuses, func(s httpapi.Status) bool { return s.Digest == "" || s.Digest != statuses[0].Digest })
}

func sameHorizon(statuses []httpapi.Status) bool {
	return !slices.ContainsFunc(statuses, func(s httpapi.Status) bool { return s.Horizon != statuses[0].Horizon })
}

// Agreed reports whether all the nodes are ready and have the same digest.
func Agreed(statuses []httpapi.Status) bool {
	return sameDigest(statuses) && !slices.ContainsFunc(statuses, func(s httpapi.Status) bool { return s.State != httpapi.Ready })
}

// pollEvery keeps polling to about 400 calls a second.
func (r *Run) pollEvery() time.Duration {
	return max(200*time.Millisecond, time.Duration(len(r.Nodes))*2500*time.Microsecond)
}

// probeLevel records the moments at which all nodes hold the same older claims.
// After one, no node may answer without those claims, whatever happens to its disk.
// It also records how far any node's far horizon has come, since a heal can take one side's back.
func (r *Run) probeLevel(ctx context.Context) {
	var furthest time.Time
	for sleep(ctx, r.pollEvery()) {
		start := history.Now()
		before := start.Add(-time.Second)
		statuses := Statuses(ctx, r.Nodes, before)
		if sameDigest(statuses) {
			r.recorder.Record(history.Event{Op: history.Level, Start: start, End: history.Now(), Before: before})
		}
		for _, s := range statuses {
			far, _ := time.Parse(time.RFC3339Nano, s.FarHorizon) // most have none
			if far.After(furthest) {
				furthest = far
				r.recorder.Record(history.Event{Op: history.Far, Start: start, End: history.Now(), Before: history.Time(far.UnixMicro())})
			}
		}
	}
}

// awaitAgreement returns when the nodes came to agree for good, or how they
// stood when patience ran out. Equal digests must last for a second, since a
// node may still be releasing claims from its pool.
func (r *Run) awaitAgreement(nodes []httpapi.Node, agreed func([]httpapi.Status) bool, since history.Time, patience time.Duration) history.Event {
	e := history.Event{Op: history.Agreement, Start: since}
	for agreedOn := ""; ; time.Sleep(min(r.pollEvery(), time.Second)) {
		e.Statuses = Statuses(context.Background(), nodes, 0)
		now := history.Now()
		switch {
		case !agreed(e.Statuses):
			agreedOn, e.End = "", now
		case e.Statuses[0].Digest != agreedOn:
			agreedOn, e.End = e.Statuses[0].Digest, now
		}
		if now.Sub(e.End) >= time.Second || e.End.Sub(since) > patience {
			return e
		}
	}
}

// notePartings records each time in a while that the nodes do not agree.
func (r *Run) notePartings(nodes []httpapi.Node, while time.Duration) {
	for began := time.Now(); time.Since(began) < while; time.Sleep(min(r.pollEvery(), time.Second)) {
		start, statuses := history.Now(), Statuses(context.Background(), nodes, 0)
		if !Agreed(statuses) {
			r.recorder.Record(history.Event{Op: history.Apart, Start: start, End: history.Now(), Note: Describe(statuses)})
		}
	}
}

// Describe says in a line how a lab stands.
func Describe(statuses []httpapi.Status) string {
	var ready, catchingUp, pending, fewest, most, smallestSide, level int
	digests, horizons := map[string]bool{}, map[string]bool{}
	for _, s := range statuses {
		if s.State == httpapi.CatchingUp {
			catchingUp++
		}
		if s.State != httpapi.Ready {
			continue
		}
		ready++
		if ready == 1 {
			fewest, smallestSide, level = s.Claims, s.Connected, s.FeatureLevel
		}
		fewest, most, smallestSide = min(fewest, s.Claims), max(most, s.Claims), min(smallestSide, s.Connected)
		pending, level = pending+s.Pending, min(level, s.FeatureLevel)
		digests[s.Digest], horizons[s.Horizon] = true, true
	}
	return fmt.Sprintf("%d ready, %d catching up, %d silent; ready nodes hold %d to %d claims and %d pending in all; smallest side %d; %d digests, %d horizons; level %d",
		ready, catchingUp, len(statuses)-ready-catchingUp, fewest, most, pending, smallestSide, len(digests), len(horizons), level)
}
