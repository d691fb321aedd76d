package load

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"
	"strconv"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// feed follows one node's /v1/feed. It picks out the two fields that it needs
// instead of decoding JSON, because it may share the nodes' cores, and reads
// every claim once for each watched node.
type feed struct {
	run  *run
	node *member

	mu       sync.Mutex
	seen     []bool      // by Seq
	windows  []Histogram // from due to counted
	flooded  Histogram   // the same for the flood's claims. Only its reader touches it.
	broke    bool        // the stream was interrupted, so the node may have restarted
	gap      bool        // it could not be resumed, so some claims will never show
	complete int         // the ledger's first so many stored claims have all shown
}

// A sighting is one event of a feed.
type sighting struct {
	feed  *feed
	claim *traffic.Claim // once it is identified
	key   idKey
	clock uint64
	count int
	at    time.Time
}

// openFeeds returns once the watched feeds are open. A node's place in the
// tree follows from a hash, so evenly spaced nodes are a fair sample of it.
func (r *run) openFeeds(ctx context.Context) (closeFeeds func()) {
	nodes := r.sound()
	watched := min(r.Watch, len(nodes))
	if r.NoFeeds {
		watched = 0
	} else if watched == 0 {
		if watched = len(nodes); watched > watchAll {
			watched = watchSample
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	opened := make(chan struct{}, watched)
	for i := range watched {
		node := nodes[i*len(nodes)/watched]
		node.feed = &feed{run: r, node: node, windows: make([]Histogram, r.windows()), complete: len(r.ledger.stored)}
		following.Go(func() { node.feed.follow(ctx, sync.OnceFunc(func() { opened <- struct{}{} })) })
	}
	patience, stop := context.WithTimeout(ctx, callTimeout)
	defer stop()
	for range watched {
		select {
		case <-opened:
		case <-patience.Done():
		}
	}
	return func() { cancel(); following.Wait() }
}

// follow reads the feed until ctx ends, resuming it whenever it breaks.
func (f *feed) follow(ctx context.Context, opened func()) {
	for position := ""; ; {
		stream, err := f.node.client.Feed(ctx, position)
		opened()
		if err == nil {
			f.read(stream)
			position = stream.LastEventID()
		} else if client.StatusCode(err) == http.StatusGone {
			position = ""
		}
		if ctx.Err() != nil {
			return
		}
		f.mu.Lock()
		f.broke, f.gap = true, f.gap || position == ""
		f.mu.Unlock()
		sleepUntil(ctx, time.Now().Add(250*time.Millisecond))
	}
}

// read returns when the connection has ended. It matches events in batches, since all feeds share the ledger's lock.
func (f *feed) read(stream *client.Stream[client.FeedEvent]) {
	var fresh []sighting
	for {
		data, err := stream.NextJSON()
		if s, ok := parseEvent(data); ok && f.run.flood != nil && f.run.flood.owns(s.clock) {
			f.countFlooded(s)
		} else if ok {
			s.feed = f
			fresh = append(fresh, s)
		} else if len(data) > 0 {
			f.run.faults.add("%s sent the feed event %.200q", f.node.Name, data)
		}
		if !stream.Buffered() || len(fresh) >= 256 {
			f.match(fresh)
			fresh = fresh[:0]
		}
		if err != nil {
			return
		}
	}
}

func parseEvent(data []byte) (sighting, bool) {
	const hashAt, keyDigits = len("0123456789abcdef-"), 16
	_, id, _ := bytes.Cut(data, []byte(`"id":"`))
	_, count, found := bytes.Cut(data, []byte(`"count":`))
	if !found || len(id) < hashAt+keyDigits {
		return sighting{}, false
	}
	var hash [32]byte
	_, err := hex.Decode(hash[:], id[hashAt:hashAt+keyDigits])
	s := sighting{key: keyOf(claim.MakeID(0, hash)), at: time.Now()}
	if err == nil {
		s.clock, err = strconv.ParseUint(string(id[:hashAt-1]), 16, 64)
	}
	for ; len(count) > 0 && '0' <= count[0] && count[0] <= '9'; count = count[1:] {
		s.count = s.count*10 + int(count[0]-'0')
	}
	return s, err == nil
}

// match counts the sightings whose claims the ledger knows, and leaves it the rest.
func (f *feed) match(fresh []sighting) {
	known := f.run.ledger.identify(fresh)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range known {
		f.count(s)
	}
	f.run.faults.addChecked(len(known))
}

// count checks and times a sighting. The caller holds mu.
func (f *feed) count(s sighting) {
	r, c := f.run, s.claim
	r.faults.checkCount(f.node, c, s.count)
	if !f.hasSeen(c) && r.timed(c) {
		f.windows[r.window(c)].Add(s.at.Sub(r.start.Add(c.Due)))
	}
	f.seen = append(f.seen, make([]bool, max(0, c.Seq+1-len(f.seen)))...)
	f.seen[c.Seq] = true
}

// countFlooded times a claim of the flood, whose clock says when it was due.
func (f *feed) countFlooded(s sighting) {
	r, due := f.run, time.UnixMicro(int64(s.clock))
	if due.Before(r.start.Add(r.Warmup)) {
		return
	}
	f.flooded.Add(s.at.Sub(due))
}

// missing returns a stored claim that the feed should have shown and has not.
func (f *feed) missing(stored []*traffic.Claim) *traffic.Claim {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; !f.gap && f.complete < len(stored); f.complete++ {
		if c := stored[f.complete]; !f.hasSeen(c) {
			return c
		}
	}
	return nil
}

func (f *feed) hasSeen(c *traffic.Claim) bool { return c.Seq < len(f.seen) && f.seen[c.Seq] }
