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
	followers sync.WaitGroup
	streams   atomic.Int64
	lastHeard atomic.Int64 // a history.Time: the latest event or new connection
	// silence is how long the streams must be silent for a drain to end, and draining says that one has begun.
	silence  time.Duration
	draining atomic.Bool
	// recording is locked while no event may be recorded.
	recording sync.RWMutex
}

func followFeeds(config Config, links bool, recorder *history.Recorder) *feeds {
	followed := without(config.Nodes, config.Unfollowed)
	ctx, stop := context.WithCancel(context.Background())
	f := &feeds{recorder: recorder, stop: stop, silence: 1500 * time.Millisecond}
	if config.Pager != nil {
		f.page(ctx, config.Pager, followed, rand.New(rand.NewPCG(config.Seed, 7)))
	}
	for _, node := range spread(followed, config.Feeds) {
		f.follow(ctx, &follower{feeds: f, node: node, op: history.Followed, path: "/v1/feed"})
	}
	for _, node := range spread(followed, config.Watches) {
		path := "/v1/watch?min_count=" + strconv.Itoa(history.Threshold)
		f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched, path: path})
		if config.Resolves {
			f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched, path: path + "&open=true", open: true})
		}
		if links {
			f.follow(ctx, &follower{feeds: f, node: node, op: history.Watched, path: path + "&joined=true", joined: true})
		}
	}
	return f
}

func (f *feeds) follow(ctx context.Context, follower *follower) {
	f.followers.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
			follower.connect(ctx)
		}
	})
}

// drain waits until all feeds have been silent for a while. It then stops following if mayEnd says so, and reports whether it has.
// What they have recorded in that case is all from before mayEnd was called.
func (f *feeds) drain(mayEnd func() bool) bool {
	f.draining.Store(true)
	for give := time.Now().Add(auditTimeout); time.Now().Before(give); time.Sleep(100 * time.Millisecond) {
		if history.Now().Sub(history.Time(f.lastHeard.Load())) > f.silence {
			break
		}
	}
	f.recording.Lock()
	if !mayEnd() {
		f.recording.Unlock()
		return false
	}
	f.stop()
	f.recording.Unlock()
	f.followers.Wait()
	return true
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
	path   string
	open   bool         // it is a watch that goes by the open count
	joined bool         // or by the joined one
	lastID string       // empty where there is nothing to resume
	feed   history.Feed // the stretch not yet recorded
}

// connect records events until the connection ends.
func (f *follower) connect(ctx context.Context) {
	agent, _ := unrevoked(ctx, f.node, "/v1/status")
	stream, err := f.node.As(agent).Stream(ctx, f.path, f.lastID)
	if err != nil {
		return
	}
	defer stream.Close()
	if stream.Code == http.StatusGone {
		f.lastID = ""
	}
	if stream.Code != http.StatusOK {
		return
	}
	if f.lastID == "" {
		f.feed = history.Feed{Stream: int(f.streams.Add(1)), Opened: history.Now()}
		if f.op == history.Watched {
			f.feed.MinCount, f.feed.Open, f.feed.Joined = history.Threshold, f.open, f.joined
		}
	}
	for seen := history.Now(); ; {
		f.lastHeard.Store(int64(seen))
		data, err := stream.Next()
		f.lastID, seen = stream.LastID, history.Now()
		item := history.FeedItem{Seen: seen}
		if f.ended(ctx) || err != nil || decodeItem(data, &item) != nil {
			f.feed.Drained = ctx.Err() != nil
			f.flush()
			return
		}
		if f.open {
			item.Count = item.OpenCount
		} else if f.joined {
			item.Count = item.JoinedCount
		}
		if f.feed.Items = append(f.feed.Items, item); len(f.feed.Items) == 1000 {
			f.flush()
		}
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
