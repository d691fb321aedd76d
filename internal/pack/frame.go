// Package pack is the codec of packed claims. It does no I/O. The log, the wire and backups all carry its frames, so
// that one node compresses a claim and the others only unpack it.
//
// A frame is a few blocks, and stands alone but for its dictionary, which it names by hash. It has no checksum:
// whoever stores it adds one, and whoever gets it from a peer checks each block's signature.
//
// Each payload is a block of zstd by itself, which copies from the dictionary's text and is written in its tables. So
// one claim can be read, or moved to another frame, without the rest. Only one that has much in common with an earlier
// one of its frame leans on that.
package pack

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// A frame is a header and then its blocks. Sizes are varints.
//
//	header: form u8 | number of blocks u8 | dictionary's id, if the form says so
//	block:  payload's size | twice the code's size, plus 1 if it leans | if so, on how many blocks u8 | code | signature
const (
	formAlone = iota + 1
	formWithDictionary
)

// Limits of a frame.
const (
	MaxFrameBlocks = 64
	// MaxFrameBytes bounds a frame, packed or not. Only one with a single block comes near it.
	MaxFrameBytes = claim.MaxPayload + 1<<10
	// mostShared bounds the payloads of a frame that has several.
	mostShared = 16 << 10

	signatureSize = len(sig.Signature{})
)

// Errors of Unpack.
var (
	ErrMalformed       = errors.New("malformed packed claims")
	ErrOtherDictionary = errors.New("the frame was packed with another dictionary")
)

// Frame is some blocks that were packed together. It may have its Bytes, its Blocks or both.
type Frame struct {
	Bytes      []byte
	Dictionary *Dictionary // nil if it needs none
	Blocks     []claim.Block
}

// Count returns how many blocks a frame says that it has, or 0 if it is malformed.
func Count(frame []byte) int {
	count, _, _ := readHeader(frame)
	return count
}

// DictionaryOf returns the id of the dictionary that a frame needs, which is zero for none.
func DictionaryOf(frame []byte) (DictionaryID, error) {
	count, id, _ := readHeader(frame)
	if count == 0 {
		return id, ErrMalformed
	}
	return id, nil
}

// readHeader returns a count of 0 if it is malformed.
func readHeader(frame []byte) (count int, id DictionaryID, rest []byte) {
	if len(frame) < 2+len(id) || frame[1] > MaxFrameBlocks {
		return 0, id, nil
	} else if frame[0] == formAlone {
		return int(frame[1]), id, frame[2:]
	} else if named := DictionaryID(frame[2:]); frame[0] == formWithDictionary && !named.IsZero() {
		return int(frame[1]), named, frame[2+len(id):]
	}
	return 0, id, nil
}

func appendHeader(b []byte, count int, d *Dictionary) []byte {
	if d == nil {
		return append(b, formAlone, byte(count))
	}
	return append(append(b, formWithDictionary, byte(count)), d.id[:]...)
}

// Unpack reads a frame, which may be anybody's, with the dictionary that it names. The result shares the frame's
// Bytes. Its Blocks have memory of their own, and have not been checked.
func Unpack(frame []byte, d *Dictionary) (Frame, error) { return UnpackIn(frame, d, new([]byte)) }

// UnpackIn is Unpack, and appends the payloads to room. Those of earlier calls stay valid until the caller empties it.
func UnpackIn(frame []byte, d *Dictionary, room *[]byte) (Frame, error) {
	codes, err := Split(make([]Code, MaxFrameBlocks), frame, d)
	if err != nil {
		return Frame{}, err
	}
	blocks, size := make([]claim.Block, len(codes)), 0
	for i := range codes {
		size += codes[i].PayloadSize()
	}
	reserve(room, size)
	for i := range codes {
		if err := Decode(codes, blocks, i, room); err != nil {
			return Frame{}, err
		}
	}
	return Frame{Bytes: frame, Dictionary: codes[0].dictionary, Blocks: blocks}, nil
}
