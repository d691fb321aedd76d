package workload

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// feeds follows /v1/feed on some nodes, resuming after every break.
type feeds struct {
	recorder  *history.Recorder
	stop      context.CancelFunc
	followers sync.WaitGroup
	streams   atomic.Int64
	lastHeard atomic.Int64 // a history.Time: the latest event or new connection
}

func followFeeds(nodes []httpapi.Node, recorder *history.Recorder) *feeds {
	ctx, stop := context.WithCancel(context.Background())
	f := &feeds{recorder: recorder, stop: stop}
	for _, node := range nodes {
		f.followers.Go(func() {
			for follower := (&follower{feeds: f, node: node}); ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
				follower.connect(ctx)
			}
		})
	}
	return f
}

// drain stops following once all feeds have been silent for a while.
func (f *feeds) drain() {
	for give := time.Now().Add(auditTimeout); time.Now().Before(give); time.Sleep(100 * time.Millisecond) {
		if history.Now().Sub(history.Time(f.lastHeard.Load())) > 1500*time.Millisecond {
			break
		}
	}
	f.stop()
	f.followers.Wait()
}

// follower is one node's feed.
type follower struct {
	*feeds
	node   httpapi.Node
	lastID string       // empty where there is nothing to resume
	feed   history.Feed // the stretch not yet recorded
}

// connect records events until the connection ends.
func (f *follower) connect(ctx context.Context) {
	agent, _ := unrevoked(ctx, f.node, "/v1/status")
	stream, err := f.node.As(agent).Stream(ctx, "/v1/feed", f.lastID)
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
	}
	for {
		f.lastHeard.Store(int64(history.Now()))
		data, err := stream.Next()
		f.lastID = stream.LastID
		item := history.FeedItem{Seen: history.Now()}
		if err != nil || json.Unmarshal(data, &item) != nil {
			f.feed.Drained = ctx.Err() != nil
			f.flush()
			return
		}
		if f.feed.Items = append(f.feed.Items, item); len(f.feed.Items) == 1000 {
			f.flush()
		}
	}
}

func (f *follower) flush() {
	now := history.Now()
	f.recorder.Record(history.Event{Op: history.Followed, Node: f.node.Name, Start: now, End: now, Feed: &f.feed})
	f.feed.First, f.feed.Items = f.feed.First+len(f.feed.Items), nil
}
