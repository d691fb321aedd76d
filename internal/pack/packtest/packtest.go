// Package packtest makes claims for the tests of packing.
package packtest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Blocks returns signed claims with words in common. Some cite earlier ones, and some repeat the body before.
func Blocks(seed uint64, n int) (blocks []claim.Block) {
	r, key := rand.New(rand.NewPCG(seed, 1)), sig.NewPrivateKey([32]byte{1})
	var ids []claim.ID
	var body strings.Builder
	for i := range n {
		if r.IntN(5) > 0 {
			body.Reset()
			for line := range r.IntN(20) {
				name := r.IntN(200)
				fmt.Fprintf(&body, "#%d %#x in parse_%x /src/lib%d.c:%d\n", line, r.IntN(1<<20), name*2654435761, name%9, name*7)
			}
		}
		c := claim.Claim{Kind: claim.Observe, At: 1_800_000_000_000_000 + uint64(750*i), Subject: fmt.Sprint("crash ", r.IntN(500)), Verdict: "real", Body: body.String()}
		c.Enrolment[0] = byte(r.IntN(8))
		hash := sha256.Sum256(fmt.Append(nil, r.IntN(50)))
		c.Evidence = []claim.Evidence{{URI: "file:///input", SHA256: hash[:]}}[:r.IntN(2)]
		for range min(i, r.IntN(3)) {
			c.Kind, c.Parents = claim.Derive, append(c.Parents, ids[r.IntN(i)])
		}
		block, id, err := claim.Seal(c, key)
		if err != nil {
			panic(err)
		}
		blocks, ids = append(blocks, block), append(ids, id)
	}
	return blocks
}
