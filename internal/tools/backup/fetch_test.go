package backup

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
)

func TestARunThatRepacksKeepsEachBlockAndRenewsItsDictionaryOnce(t *testing.T) {
	blocks := make([]claim.Block, 600)
	for i := range blocks {
		blocks[i].Payload = bytes.Repeat(fmt.Appendf(nil, "a line of report %d\n", i), 20)
	}
	nodes, folders := pack.Train(blocks[:100]), pack.Train(blocks[100:200])
	f := fetcher{repacks: true, packing: folders, sampled: pack.FullSample - 100<<10}
	var got []claim.Block
	var used []*pack.Dictionary
	for _, packed := range f.packed(pack.NewPacker(nodes, pack.Light).Pack(blocks)) {
		frame, err := pack.Unpack(packed.Bytes, packed.Dictionary)
		if err != nil {
			t.Fatal(err)
		}
		got, used = append(got, frame.Blocks...), slices.Compact(append(used, packed.Dictionary))
	}
	if !slices.EqualFunc(got, blocks, func(a, b claim.Block) bool { return bytes.Equal(a.Payload, b.Payload) }) {
		t.Error("the blocks differ")
	}
	if len(used) != 2 || used[0] != folders || used[1] == nodes || f.sample != nil {
		t.Errorf("it used %d dictionaries, the node's at %d, and still samples %d blocks", len(used), slices.Index(used, nodes), len(f.sample))
	}
}
