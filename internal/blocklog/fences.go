package blocklog

import (
	"encoding/binary"
	"sort"
)

// fences is those of a packed file. A large log has millions, so each is kept as two varints: how far its position and
// its offset are from the last one's. The zero value has none.
type fences struct {
	steps []byte
	posts []post // of every fencesToPost, the first
	count int
	last  fence
}

const fencesToPost = 64

// post is a fence, and where the steps go on after it.
type post struct {
	fence
	next int
}

func parseFences(steps []byte) fences {
	all := fences{steps: steps}
	for p, ok := all.after(post{}); ok; p, ok = all.after(p) {
		all.note(p)
	}
	return all
}

func (all *fences) add(f fence) {
	all.steps = binary.AppendUvarint(binary.AppendUvarint(all.steps, uint64(f.position-all.last.position)), uint64(f.offset-all.last.offset))
	all.note(post{f, len(all.steps)})
}

func (all *fences) note(p post) {
	if all.count%fencesToPost == 0 {
		all.posts = append(all.posts, p)
	}
	all.count, all.last = all.count+1, p.fence
}

func (all *fences) after(p post) (next post, ok bool) {
	position, n := binary.Uvarint(all.steps[p.next:])
	offset, m := binary.Uvarint(all.steps[p.next+max(n, 0):])
	return post{fence{p.position + Position(position), p.offset + int64(offset)}, p.next + n + m}, n > 0 && m > 0
}

// between returns the fences on either side of a position. For a side that has none, it returns the one given.
func (all *fences) between(at Position, before, after fence) (_, _ fence) {
	var p post
	if i := sort.Search(len(all.posts), func(i int) bool { return all.posts[i].position > at }); i > 0 {
		p, before = all.posts[i-1], all.posts[i-1].fence
	}
	for p, ok := all.after(p); ok; p, ok = all.after(p) {
		if p.position > at {
			return before, p.fence
		}
		before = p.fence
	}
	return before, after
}
