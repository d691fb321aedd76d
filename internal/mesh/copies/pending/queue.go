package pending

import (
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
)

// chunkIDs is about how many ids a queue keeps in one piece of memory.
const chunkIDs = 4096

// A queue has ids in pieces, so that it grows without a copy, and gives memory back as it shrinks.
type queue struct {
	chunks [][]claim.ID
	len    int
}

func (q *queue) push(id claim.ID) {
	if len(q.chunks) == 0 {
		q.chunks = append(q.chunks, nil) // most queues are short, so the first piece starts small
	} else if last := q.chunks[len(q.chunks)-1]; len(last) == cap(last) && q.len >= chunkIDs {
		q.chunks = append(q.chunks, make([]claim.ID, 0, chunkIDs))
	}
	last := &q.chunks[len(q.chunks)-1]
	*last, q.len = append(*last, id), q.len+1
}

// front returns a copy of the first n ids.
func (q *queue) front(n int) []claim.ID {
	ids := make([]claim.ID, n)
	for at, i := 0, 0; at < n; i++ {
		at += copy(ids[at:], q.chunks[i])
	}
	return ids
}

// pop removes the first n ids.
func (q *queue) pop(n int) {
	q.len -= n
	for n > 0 {
		first := q.chunks[0]
		if n < len(first) {
			q.chunks[0] = first[n:]
			return
		}
		q.chunks[0] = nil
		q.chunks, n = q.chunks[1:], n-len(first)
	}
}

// queues has a queue for each origin.
type queues map[string]*queue

func (all queues) push(origin string, id claim.ID) {
	if all[origin] == nil {
		all[origin] = new(queue)
	}
	all[origin].push(id)
}

// names returns the keys in the order of their first ids. No queue may be empty.
func (all queues) names() []string {
	return slices.SortedFunc(maps.Keys(all), func(a, b string) int { return all[a].chunks[0][0].Compare(all[b].chunks[0][0]) })
}
