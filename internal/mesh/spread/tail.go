package spread

import (
	"sort"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// Backlog, added to the source of some claims, keeps them off every link. Each neighbour pulls a backlog for itself.
	// The source of a peer's claims is otherwise its Process, which is even.
	Backlog = 1
	// frameBytes bounds the blocks in one frame, give or take one run.
	frameBytes = 1 << 20
	// maxBehind is how many claims a link may fall behind before it skips them, and has its peer pull.
	maxBehind = 200_000
)

// Log is the store's accepted claims, by position. Only ReadLog may touch the disk.
type Log interface {
	Head() uint64
	Runs(dst []store.Run, from uint64) []store.Run
	ReadLog(dst []byte, from, to uint64) ([]byte, error)
}

// tail knows the sources of the part of the log that some link has yet to pass.
type tail struct {
	Log
	head uint64
	runs []store.Run
	// rate and burst count live claims, over a second and over a tenth of one.
	rate, burst rate
	// fresh is the wave that the present input has brought. Its buffer is good until that input's frames are written, so
	// the children get it from there.
	fresh span
}

// cursor is a link's place in the log. The claims from next up to goal are due, and gap ends the last that it skipped.
type cursor struct{ next, goal, gap uint64 }

func newTail(log Log) tail {
	return tail{Log: log, head: log.Head(), rate: rate{period: time.Second}, burst: rate{period: time.Second / 10}}
}

func (t *tail) follow(now time.Duration) {
	live := 0
	if head := t.Head(); head > t.head {
		known := len(t.runs)
		t.runs, t.head = t.Runs(t.runs, t.head), head
		for _, run := range t.runs[known:] {
			if t.head = max(t.head, run.To); run.Source&Backlog == 0 {
				live += int(run.To - run.From)
			}
		}
	}
	t.rate.add(now, live)
	t.burst.add(now, live)
}

// index returns that of the first run at or after a position.
func (t *tail) index(position uint64) int {
	return sort.Search(len(t.runs), func(i int) bool { return t.runs[i].From >= position })
}

func (t *tail) forget(before uint64) {
	if i := t.index(before); 2*i >= len(t.runs) {
		t.runs = t.runs[:copy(t.runs, t.runs[i:])]
	}
}

// skip moves c to the next run that is for l, and returns that, or nil at the head.
func (t *tail) skip(c *cursor, l *links.Link) *store.Run {
	if c.next == t.head {
		return nil
	}
	for i := t.index(c.next); i < len(t.runs) && t.head-c.next <= maxBehind; i++ {
		run := &t.runs[i]
		if run.From > c.next { // the store has forgotten those between
			c.next, c.gap = run.From, run.From
		}
		switch {
		case run.Source&^Backlog == l.Hello().Process:
		case run.Source&Backlog != 0:
			c.gap = run.To
		default:
			return run
		}
		c.next = run.To
	}
	if c.next < t.head {
		c.next, c.gap = t.head, t.head
	}
	return nil
}

// span is a part of the log. If it has blocks they are its claims, packed.
type span struct {
	from, to uint64
	blocks   wire.Blocks
}

// take moves c past a frame's worth of what is due. It returns about how many bytes that is and, if any, how to get them.
func (t *tail) take(c *cursor, l *links.Link) (bytes int, fill wire.Fill) {
	var spans []span
	for bytes < frameBytes {
		run := t.skip(c, l)
		if run == nil || run.From >= c.goal {
			break
		}
		next := span{from: run.From, to: run.To}
		if t.fresh.blocks != nil && t.fresh.from == run.From && t.fresh.to <= c.goal {
			next, bytes = t.fresh, bytes+len(t.fresh.blocks)
		} else {
			bytes += run.Bytes
		}
		if last := len(spans) - 1; last >= 0 && spans[last].to == next.from && spans[last].blocks == nil && next.blocks == nil {
			spans[last].to = next.to
		} else {
			spans = append(spans, next)
		}
		c.next = next.to
	}
	if spans == nil {
		return 0, nil
	}
	return bytes, func(frame []byte) (_ []byte, err error) {
		for _, s := range spans {
			if s.blocks != nil {
				frame = append(frame, s.blocks...)
			} else if frame, err = t.ReadLog(frame, s.from, s.to); err != nil {
				return nil, err
			}
		}
		return frame, nil
	}
}

// noteFresh takes a frame that has just been ingested, if the log has it whole and in one piece.
func (t *tail) noteFresh(blocks wire.Blocks, results []store.Result) {
	from, to := results[0].Seq, results[0].Seq
	for i := range results {
		if results[i].Status != store.Accepted {
			return
		}
		from, to = min(from, results[i].Seq), max(to, results[i].Seq+1)
	}
	if to-from == uint64(len(results)) && len(blocks) < 2*frameBytes && t.isBoundary(to) {
		t.fresh = span{from, to, blocks}
	}
}

// isBoundary reports whether a run ends at a position.
func (t *tail) isBoundary(position uint64) bool {
	i := t.index(position)
	return i > 0 && t.runs[i-1].To == position
}
