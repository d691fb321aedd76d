package pending

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestAQueueKeepsItsOrderAndLittleSpareRoom(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var q queue
	var want []claim.ID
	for range 300 {
		for range rng.IntN(1 << rng.IntN(16)) {
			id := claim.MakeID(rng.Uint64(), [32]byte{})
			q.push(id)
			want = append(want, id)
		}
		n := min(len(want), rng.IntN(1<<rng.IntN(16)))
		if q.len != len(want) || !slices.Equal(q.front(n), want[:n]) {
			t.Fatalf("it has %d ids of %d, or the first %d differ", q.len, len(want), n)
		}
		q.pop(n)
		want = want[n:]
		room := 0
		for _, chunk := range q.chunks {
			room += cap(chunk)
		}
		if room > q.len+chunkIDs {
			t.Fatalf("%d ids take the room of %d", q.len, room)
		}
	}
}
