package next

import (
	"math"
	"strings"
	"testing"
)

// The store's tests hold a Dealer against the oracle, and run forty agents on eight of them.

func TestTheLargestNoticeFitsInAReport(t *testing.T) {
	var l ledger
	const now = math.MaxInt64 / 2
	for i := range 1000 {
		l.noteInterest(interestOf(Filter{Verdict: strings.Repeat("v", 1+i), Prefix: strings.Repeat("語", 300)}), now)
		l.add(offer{Key: math.MaxUint32, Agent: math.MaxUint64, At: now, Patience: 1 << 40, Place: math.MaxUint8, finding: uint64(i)})
	}
	told := l.notice(now)
	if size := len(told.encode()); size > 8<<10 || len(told.Offers) != mostTold {
		t.Errorf("a notice of %d offers has %d bytes", len(told.Offers), size)
	}
}

func FuzzNotice(f *testing.F) {
	f.Add(notice{[]interest{{Verdict: 1, Prefix: "lib\xe8"}}, []offer{{Key: 1, Agent: 2, At: 3, Patience: 4, Place: 5}}}.encode())
	f.Fuzz(func(t *testing.T, text string) {
		var d Dealer
		d.hear(map[string]string{"a": text})
		first := d.heard["a"].encode()
		d.hear(map[string]string{"b": first})
		if again := d.heard["b"].encode(); again != first {
			t.Errorf("%x became %x", first, again)
		}
	})
}
