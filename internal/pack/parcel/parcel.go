// Package parcel is how packed claims and their keys travel between a node and a backup, and lie in one.
package parcel

import (
	"encoding/binary"
	"errors"
	"io"

	"tallowreach.example/echomem/internal/pack"
)

// A parcel is items, and then one of kind end, so that one which is cut short cannot pass for whole. Numbers are little-endian.
//
//	kind u8 | size u32 | skip u64 | bytes
const (
	end = iota
	frame
	dictionary

	headerSize = 13
)

// Limits of what a node takes in one request.
const (
	MaxKeys         = 1 << 16
	MaxKeysBytes    = MaxKeys * (binary.MaxVarintLen64 + hashSize)
	MaxDictionaries = 8
)

// ErrMalformed is the error for bytes that this package did not write.
var ErrMalformed = errors.New("malformed or cut short")

// An Item is a frame, or the dictionary of later frames.
type Item struct {
	Bytes        []byte
	IsDictionary bool
	// Skip has a bit for each block of a frame that is not wanted.
	Skip uint64
}

// AppendTo writes the item.
func (i Item) AppendTo(b []byte) []byte {
	kind := byte(frame)
	if i.IsDictionary {
		kind = dictionary
	}
	b = binary.LittleEndian.AppendUint32(append(b, kind), uint32(len(i.Bytes)))
	return append(binary.LittleEndian.AppendUint64(b, i.Skip), i.Bytes...)
}

// End finishes a parcel.
func End(b []byte) []byte { return append(b, make([]byte, headerSize)...) }

// Read hands each item of a parcel, which may be anybody's, to a function that may keep it.
func Read(r io.Reader, each func(Item) error) error {
	header := make([]byte, headerSize)
	for {
		if err := fill(r, header); err != nil {
			return err
		}
		kind, size := header[0], binary.LittleEndian.Uint32(header[1:])
		if kind == end {
			return expectNothing(r)
		} else if kind > dictionary || size > max(pack.MaxFrameBytes, pack.MaxDictionaryBytes) {
			return ErrMalformed
		}
		item := Item{Bytes: make([]byte, size), IsDictionary: kind == dictionary, Skip: binary.LittleEndian.Uint64(header[5:])}
		if err := fill(r, item.Bytes); err != nil {
			return err
		}
		if err := each(item); err != nil {
			return err
		}
	}
}

func fill(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrMalformed
	}
	return err
}

func expectNothing(r io.Reader) error {
	more, err := io.Copy(io.Discard, io.LimitReader(r, 1))
	if more > 0 {
		return ErrMalformed
	}
	return err
}
