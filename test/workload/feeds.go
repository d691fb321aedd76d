package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// feeds follows /v1/feed and /v1/watch on some nodes, resuming after every break.
type feeds struct {
	recorder  *history.Recorder
	stop      context.CancelFunc
	followers []*follower
	running   sync.WaitGroup
	streams   atomic.Int64
	lastHeard atomic.Int64 // a history.Time: the latest event or new connection
	lastMoved atomic.Int64 // likewise, the latest new position
	// silence is how long streams that have caught up must be silent for a drain to end, and draining says that one has begun.
	silence  time.Duration
	draining atomic.Bool
	// patience is how long a drain waits for streams that have not caught up, once none moves.
	patience time.Duration
	// recording is locked while no event may be recorded.
	recording sync.RWMutex
}

func followFeeds(config Config, links bool, recorder *history.Recorder) *feeds {
	followed := without(config.Nodes, config.Unfollowed)
	ctx, stop := context.WithCancel(context.Background())
	f := &feeds{recorder: recorder, stop: stop, silence: 1500 * time.Millisecond, patience: auditTimeout}
	if config.Pager != nil {
		f.page(ctx, config.Pager, followed, rand.New(rand.NewPCG(config.Seed, 7)))
	}
	for _, node := range spread(followed, config.Feeds) {
		f.follow(ctx, &follower{feeds: f, node: node, op: history.Followed})
	}
	for _, node := range spread(followed, config.Watches) {
		f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched})
		if config.Resolves {
			f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched, open: true})
		}
		if links {
			f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched, joined: true})
		}
	}
	return f
}

func (f *feeds) follow(ctx context.Context, follower *follower) {
	f.followers = append(f.followers, follower)
	f.running.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
			follower.connect(ctx)
		}
	})
}

// ended waits for a drain that is deciding, and reports whether the following is over.
func (f *feeds) ended(ctx context.Context) bool {
	f.recording.RLock()
	defer f.recording.RUnlock()
	return ctx.Err() != nil
}

// follower is one stream of one node.
type follower struct {
	*feeds
	node   httpapi.Node
	op     history.Op
	open   bool         // it is a watch that goes by the open count
	joined bool         // or by the joined one
	feed   history.Feed // the stretch not yet recorded

	// mu guards the rest, and a pager's node, from a drain. Only the follower itself writes them.
	mu       sync.Mutex
	lastID   string          // empty where there is nothing to resume
	standing map[string]bool // the findings that a watch has last reported as standing
}

func (f *follower) path() string {
	if f.op == history.Watched {
		return "/v1/watch?" + f.threshold()
	}
	return "/v1/feed"
}

// threshold is the query of a watch, and of the list of what stands for it.
func (f *follower) threshold() string {
	query := "min_count=" + strconv.Itoa(history.Threshold)
	if f.open {
		return query + "&open=true"
	} else if f.joined {
		return query + "&joined=true"
	}
	return query
}

// connect records events until the connection ends.
func (f *follower) connect(ctx context.Context) {
	agent, _ := unrevoked(ctx, f.node, "/v1/status")
	stream, err := f.node.As(agent).Stream(ctx, f.path(), f.lastID)
	if err != nil {
		return
	}
	defer stream.Close()
	if stream.Code == http.StatusGone {
		f.heard("", nil)
	}
	if stream.Code != http.StatusOK {
		return
	}
	if f.lastID == "" {
		f.begin()
	}
	f.lastHeard.Store(int64(history.Now()))
	for {
		data, err := stream.Message()
		item := history.FeedItem{Seen: history.Now()}
		undecodable := data != nil && decodeItem(data, &item) != nil
		if f.ended(ctx) || err != nil || undecodable {
			f.heard(stream.LastID, nil)
			f.feed.Drained = ctx.Err() != nil
			f.flush()
			return
		}
		if data == nil {
			f.heard(stream.LastID, nil)
			continue
		}
		if f.open {
			item.Count = item.OpenCount
		} else if f.joined {
			item.Count = item.JoinedCount
		}
		if f.heard(stream.LastID, &item); len(f.feed.Items) == 1000 {
			f.flush()
		}
	}
}

// heard notes the stream's position, and the event that came with it, if any.
func (f *follower) heard(id string, item *history.FeedItem) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if id != f.lastID {
		f.lastID = id
		f.lastMoved.Store(int64(history.Now()))
	}
	if item == nil {
		return
	}
	f.lastHeard.Store(int64(item.Seen))
	f.feed.Items = append(f.feed.Items, *item)
	if item.Fell {
		delete(f.standing, item.ID)
	} else if f.op == history.Watched {
		f.standing[item.ID] = true
	}
}

// begin starts the record of a stream that has told nothing yet.
func (f *follower) begin() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.feed, f.standing = history.Feed{Stream: int(f.streams.Add(1)), Opened: history.Now()}, map[string]bool{}
	if f.op == history.Watched {
		f.feed.MinCount, f.feed.Open, f.feed.Joined = history.Threshold, f.open, f.joined
	}
}

// decodeItem reads a feed's usual event without the JSON decoder, which cannot keep up with 64 feeds in a burst.
func decodeItem(data []byte, item *history.FeedItem) (err error) {
	rest, starts := bytes.CutPrefix(data, []byte(`{"id":"`))
	id, rest, _ := bytes.Cut(rest, []byte(`","count":`))
	if item.Count, err = strconv.Atoi(string(bytes.TrimSuffix(rest, []byte("}")))); !starts || err != nil {
		return json.Unmarshal(data, item)
	}
	item.ID = string(id)
	return nil
}

func (f *follower) flush() {
	now := history.Now()
	f.recorder.Record(history.Event{Op: f.op, Node: f.node.Name, Start: now, End: now, Feed: &f.feed})
	f.feed.First, f.feed.Items = f.feed.First+len(f.feed.Items), nil
}
