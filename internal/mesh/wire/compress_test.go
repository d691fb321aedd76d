package wire

import (
	"bytes"
	"errors"
	"testing"
)

func TestCompressedBlocksExpandOnlySoFar(t *testing.T) {
	most := Blocks(bytes.Repeat([]byte("blocks. "), MaxSupply/8))
	frame := most.Compress(nil)
	if got, err := frame.Expand([]byte("old")); err != nil || !bytes.Equal(got, most) {
		t.Fatalf("%d of %d bytes came back: %v", len(got), len(most), err)
	}
	for name, bad := range map[string]Blocks{
		"too long": append(most, 0).Compress(nil), "too many frames": bytes.Repeat(frame, 1000),
		"cut short": frame[:len(frame)-1], "plain": most[:100],
	} {
		if got, err := bad.Expand(nil); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %d bytes, %v", name, len(got), err)
		}
	}
}
