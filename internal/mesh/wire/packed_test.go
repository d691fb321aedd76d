package wire

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
)

// mixedFrames returns blocks, and frames of them: with one dictionary, plain, and with another.
func mixedFrames() ([]claim.Block, []pack.Frame, Dictionaries) {
	blocks := packtest.Blocks(1, 500)
	ds := Dictionaries{pack.Train(blocks[100:300]), pack.Train(blocks[300:])}
	frames := slices.Concat(pack.NewPacker(ds[0], pack.Light).Pack(blocks[:10]), []pack.Frame{{Blocks: blocks[10:12]}},
		pack.NewPacker(ds[1], pack.Light).Pack(blocks[12:20]))
	return blocks[:20], frames, ds
}

func TestOnlyWhatThePeerCanUnpackGoesPacked(t *testing.T) {
	blocks, frames, ds := mixedFrames()
	last := len(Pack(nil, blocks)) + 1
	for n := range len(ds) + 1 {
		sent, err := ds[:n].Append(nil, frames)
		if err != nil || len(sent) >= last {
			t.Fatalf("with %d dictionaries: %d bytes, after %d: %v", n, len(sent), last, err)
		}
		last = len(sent)
		contents, err := Blocks(sent).Measure(ds[:n])
		if err != nil || contents.Claims != len(blocks) || len(contents.Needs) != n {
			t.Fatalf("with %d dictionaries: %+v, %v", n, contents, err)
		}
		got, err := Blocks(sent).Open(contents)
		if err != nil || !reflect.DeepEqual(got.Blocks, blocks) {
			t.Fatalf("with %d dictionaries, other blocks came: %v", n, err)
		}
		got.Release()
		if _, err := Blocks(sent).Measure(nil); n > 0 && !errors.Is(err, ErrNoDictionary) {
			t.Errorf("a link with no dictionary: %v", err)
		}
		if n == 0 && !bytes.Equal(sent, Pack(nil, blocks)) {
			t.Error("a peer with no dictionary is not sent the plain form")
		}
	}
}

func TestBlocksThatUnpackToTooMuchAreRefusedUnread(t *testing.T) {
	_, _, ds := mixedFrames()
	one, _ := ds.Append(nil, pack.NewPacker(ds[0], pack.Light).Pack([]claim.Block{{Payload: bytes.Repeat([]byte("the same"), 4<<10)}}))
	bomb := Blocks(bytes.Repeat(one, MaxUnpacked/(32<<10)+1))
	if _, err := bomb.Measure(ds); !errors.Is(err, ErrMalformed) || len(bomb) > MaxUnpacked/10 {
		t.Errorf("%d bytes: %v", len(bomb), err)
	}
}

func FuzzPackedBlocks(f *testing.F) {
	_, frames, ds := mixedFrames()
	sound, _ := ds.Append(nil, frames)
	f.Add(sound)
	f.Add([]byte(packedMark))
	f.Fuzz(func(t *testing.T, b []byte) {
		contents, err := Blocks(b).Measure(ds)
		if err != nil {
			return
		}
		got, err := Blocks(b).Open(contents)
		if err != nil {
			return
		}
		defer got.Release()
		size := 0
		for i := range got.Blocks {
			size += got.Blocks[i].Size()
		}
		if len(got.Blocks) != contents.Claims || size > contents.Bytes {
			t.Fatalf("measured %+v, and got %d blocks of %d bytes", contents, len(got.Blocks), size)
		}
	})
}
