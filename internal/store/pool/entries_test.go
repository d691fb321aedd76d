package pool

import (
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
)

func TestEntriesKeepWhatIsInUseAndNoEmptyChunk(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var p entries
	used := map[Slot]blocklog.Position{}
	for round := range blocklog.Position(100) {
		for range 1 + rng.IntN(3*chunkSlots) {
			slot := p.occupy()
			if slot == 0 || used[slot] != 0 {
				t.Fatalf("slot %d was not free", slot)
			}
			p.entry(slot).position, used[slot] = round+1, round+1
		}
		end := Slot(len(p.chunks) * chunkSlots)
		from, inUse := Slot(rng.UintN(uint(end))), map[Slot]bool{}
		for slot := range end {
			if used[slot] != 0 && (slot+from)%end < 4*chunkSlots {
				p.vacate(slot)
				delete(used, slot)
			}
			inUse[slot/chunkSlots] = inUse[slot/chunkSlots] || used[slot] != 0
		}
		for slot := range end {
			if kept := p.chunks[slot/chunkSlots].entries != nil; p.entry(slot).position != used[slot] || kept != inUse[slot/chunkSlots] {
				t.Fatalf("slot %d has %d for %d; its chunk is kept: %v", slot, p.entry(slot).position, used[slot], kept)
			}
		}
	}
}
