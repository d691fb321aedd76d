package migrate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	json "github.com/go-json-experiment/json/v1"
)

// receipt is the content of receiptFile, big-endian and followed by its CRC-32. Fields that a shorter one lacks are zero.
type receipt struct {
	Claims           uint64
	Stamp            uint32
	End              uint64
	PoolFrom, PoolTo uint64
	PoolBytes        int64
	// Born is disk.Born of its file.
	Born int64
	// Doubted is set if the disk is not to be trusted, whatever stateFile says.
	Doubted bool
	Dropped uint64
	_       [2]uint64 // how a rebuild had lowered the position in stateFile
	// Lost counts lost claims. LostBefore is lossAccepted once the operator has cleared that.
	Lost, LostBefore uint64
	_                [2]uint64
	// Counted is one of several fields by which 0.3.0 guesses how many of those are back. It reads 0 as unknown, and never writes that.
	Counted uint64
	_       [9]byte
}

const lossAccepted = 1

// mirrored reports whether 0.4.0 or 0.5.0, which had a manifest, wrote the content that r was read from.
func (r *receipt) mirrored(content []byte) bool {
	return r.Counted == 0 && len(content) == binary.Size(r)+crc32.Size
}

func decodeReceipt(content []byte) (r receipt, sound bool) {
	end := len(content) - crc32.Size
	if end <= 0 || binary.BigEndian.Uint32(content[end:]) != crc32.ChecksumIEEE(content[:end]) {
		return r, false
	}
	fields := make([]byte, binary.Size(r))
	copy(fields, content[:end])
	_, _ = binary.Decode(fields, binary.BigEndian, &r) // it is long enough
	return r, true
}

// state is the first line of stateFile. The second is its CRC-32 in hex.
type state struct {
	Version         int               `json:"version"`
	Node            uint64            `json:"node"`
	Records         int               `json:"records"`
	Trusted         bool              `json:"trusted"`
	Epochs          map[uint64]uint64 `json:"epochs"`
	UnderReplicated uint64            `json:"one_copy"`
	// So many claims had been flushed, the last with this Stamp.
	Position   uint64   `json:"position"`
	Stamp      uint32   `json:"stamp"`
	Past       past     `json:"past"`
	Reclaiming []string `json:"reclaiming,omitempty"`
	Mounting   uint64   `json:"mounting,omitempty"`
	Unproven   bool     `json:"unproven,omitempty"`
	// Mirrored is unknown to every release that reads the file, and so goes when one writes it.
	Mirrored bool `json:"mirrored,omitempty"`
}

type past struct {
	Place   uint64 `json:"place"`
	Address string `json:"address"`
	Settled uint64 `json:"settled"`
}

const stateVersion = 1

func checksumLine(line []byte) string { return fmt.Sprintf("\n%08x\n", crc32.ChecksumIEEE(line)) }

func decodeState(content []byte) (s state, sound bool) {
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if string(content[len(line):]) != checksumLine(line) || json.Unmarshal(line, &s) != nil || s.Version != stateVersion || s.Epochs == nil {
		return state{}, false
	}
	return s, true
}
