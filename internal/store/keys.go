package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/hashtable"
)

// keys has those of the enrolments met so far. A key never changes. It is safe for concurrent use.
type keys struct {
	mu    sync.RWMutex
	known []enrolledKey
	byID  hashtable.Table // positions in known, counted from 1
}

type enrolledKey struct {
	enrolment claim.EnrolmentID
	key       *sig.Verifier
}

// enrolmentTag needs no secret, since only the lab's own enrolments are entered.
func enrolmentTag(id *claim.EnrolmentID) uint32 {
	return uint32(binary.LittleEndian.Uint64(id[:]) * 0x9e3779b97f4a7c15 >> 32)
}

func (k *keys) has(id *claim.EnrolmentID) hashtable.Match {
	return func(position uint32) bool { return k.known[position-1].enrolment == *id }
}

// find gives each block its signer's key, if that is known. It takes each step for many blocks, so that their cache misses overlap.
func (k *keys) find(blocks []*candidate) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	var positions [64]uint32
	for some := range slices.Chunk(blocks, len(positions)) {
		for i, c := range some {
			positions[i] = k.byID.Get(enrolmentTag(&c.Claim.Enrolment), hashtable.ByTag)
		}
		for i, c := range some {
			position, id := positions[i], &c.Claim.Enrolment
			if position != 0 && k.known[position-1].enrolment != *id {
				position = k.byID.Get(enrolmentTag(id), k.has(id))
			}
			if position != 0 {
				c.key = k.known[position-1].key
			}
		}
	}
}

func (k *keys) add(id claim.EnrolmentID, key *sig.Verifier) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if place := k.byID.Seek(enrolmentTag(&id), k.has(&id)); place.Number == 0 {
		k.known = append(k.known, enrolledKey{id, key})
		k.byID.Set(place, uint32(len(k.known)))
	}
}
