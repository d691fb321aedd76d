package identity

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestBadRecordsCostLittleAndHoldNoChangeUp(t *testing.T) {
	authority := NewAuthority()
	registry := NewRegistry(authority.Public())
	good := must(authority.RevokeAgent("a"))
	forged := bytes.Clone(good)
	forged[len(forged)-40] ^= 1

	if added, err := registry.Add(append(slices.Repeat([][]byte{forged}, 1000), good)...); added != 0 || !errors.Is(err, ErrBadRecord) {
		t.Errorf("it checked a thousand wrong signatures, and went on: %d added, %v", added, err)
	}

	registry.mu.Lock()
	defer registry.mu.Unlock()
	if sound, err := registry.verified([][]byte{forged, must(authority.RevokeAgent("b"))}); len(sound) != 1 || err == nil {
		t.Errorf("beside a change, %d records were found sound: %v", len(sound), err)
	}
}
