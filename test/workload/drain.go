package workload

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"net/http"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// drain waits until the streams of the nodes that are not gone have caught up, and are silent. It then stops following
// if mayEnd says so, and reports whether it has. What they have recorded in that case is all from before mayEnd was called.
func (f *feeds) drain(gone map[string]bool, mayEnd func() bool) bool {
	f.draining.Store(true)
	f.awaitLastWords(gone)
	f.recording.Lock()
	if !mayEnd() {
		f.recording.Unlock()
		return false
	}
	f.stop()
	f.recording.Unlock()
	f.running.Wait()
	return true
}

// awaitLastWords gives up once no stream has spoken or moved for its patience. One that is stuck is then judged as it stands.
func (f *feeds) awaitLastWords(gone map[string]bool) {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	began, ends := history.Now(), make([]end, len(f.followers))
	for i, follower := range f.followers {
		ends[i].follower = follower
	}
	since := func(t int64) time.Duration { return history.Now().Sub(history.Time(t)) }
	silent := func() bool { return since(f.lastHeard.Load()) > f.silence }
	for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		if since(max(int64(began), f.lastHeard.Load(), f.lastMoved.Load())) > f.patience {
			return
		}
		if silent() && allReached(ctx, ends, gone) && silent() {
			return
		}
	}
}

func allReached(ctx context.Context, ends []end, gone map[string]bool) bool {
	for i := range ends {
		if !ends[i].reached(ctx, gone) {
			return false
		}
	}
	return true
}

// end is where one stream should come to.
type end struct {
	*follower
	listed map[string]bool // the findings that stand, once its node has listed them
}

// reached reports whether the stream is where a new one would begin, so that it has said all, right or wrong.
// A watch tells its position only with an event or a heartbeat, and a pager never does. So it also does to have named just what stands.
func (e *end) reached(ctx context.Context, gone map[string]bool) bool {
	e.mu.Lock()
	node, position, standing := e.node, e.lastID, maps.Clone(e.standing)
	e.mu.Unlock()
	if gone[node.Name] {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	agent, _ := unrevoked(ctx, node, "/v1/status")
	client := node.As(agent)
	if e.op == history.Followed {
		return position != "" && claimsBefore(position) == claimsBefore(startOf(ctx, client, e.path()))
	}
	if position != "" && position == startOf(ctx, client, e.path()+"&from=now") {
		return true
	}
	if e.listed == nil {
		e.listed = listStanding(ctx, client, e.threshold())
	}
	return e.listed != nil && maps.Equal(standing, e.listed)
}

// startOf returns the id with which a new stream begins, or "" if none does.
func startOf(ctx context.Context, client httpapi.Client, path string) string {
	stream, err := client.Stream(ctx, path, "")
	if err != nil {
		return ""
	}
	defer stream.Close()
	if stream.Code == http.StatusOK {
		_, _ = stream.Message()
	}
	return stream.LastID
}

// claimsBefore reads the number with which a feed's event id begins, or returns -1. The rest differs from one feed to another.
func claimsBefore(id string) int64 {
	raw, err := base64.RawURLEncoding.DecodeString(id)
	claims, size := binary.Uvarint(raw)
	if err != nil || size <= 0 {
		return -1
	}
	return int64(claims)
}

// listStanding returns the ids of the findings that meet a threshold, or nil if the node does not list them.
func listStanding(ctx context.Context, client httpapi.Client, threshold string) map[string]bool {
	ids := map[string]bool{}
	err := client.Pages(ctx, "/v1/findings?limit=1000&"+threshold, func(page httpapi.Page) {
		for _, finding := range page.Findings {
			ids[finding.ID] = true
		}
	})
	if err != nil {
		return nil
	}
	return ids
}
