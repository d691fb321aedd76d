package identity

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/release"
)

// What lets releases run side by side: a node keeps and passes on records with kinds and fields that it does not know,
// and nothing that it would misread by ignoring them is written until the lab's feature level has been raised.

// Level returns the lab's feature level. No node writes or sends anything of a higher one.
func (v *View) Level() int { return max(release.Floor, v.FinalizedLevel()) }

// FinalizedLevel returns the highest level that a record gives. A node of 0.5.0 or older runs at that, even below the floor.
func (v *View) FinalizedLevel() int { return max(1, int(v.level)) }

// WasBelow reports whether the lab began below a level.
func (v *View) WasBelow(level int) bool { return int(v.began) < level }

// RaiseLevel returns a record that raises the lab's feature level, for good.
func (a *Authority) RaiseLevel(level int) ([]byte, error) {
	return a.issue(statement{Kind: featureLevel, Level: uint16(level)})
}

// header is the fields that every kind of record has.
type header struct {
	Version uint        `cbor:"0,keyasint"`
	Lab     claim.LabID `cbor:"1,keyasint"`
	Kind    kind        `cbor:"2,keyasint"`
	Issued  uint64      `cbor:"3,keyasint"`
}

// later reports whether the kind is a later release's. Only the authority signs those, or a node could add them without end.
func (k kind) later() bool { return k >= endOfKinds }

// decodeHeader reads a record of a later kind, whose other fields may have any meaning.
func decodeHeader(payload []byte) (statement, error) {
	var h header
	err := cbor.Unmarshal(payload, &h)
	return statement{Version: h.Version, Lab: h.Lab, Kind: h.Kind, Issued: h.Issued}, err
}

func keysOf[T any]() map[uint64]bool {
	keys := map[uint64]bool{}
	for field := range reflect.TypeFor[T]().Fields() {
		text, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		key, _ := strconv.ParseUint(text, 10, 64) // every field has one
		keys[key] = true
	}
	return keys
}

var headerKeys, statementKeys = sync.OnceValue(keysOf[header]), sync.OnceValue(keysOf[statement])

// checkCanonical checks that the payload is the one spelling of the statement, apart from fields that this release does not know.
func (r *record) checkCanonical() error {
	canonical, err := encoding.Marshal(r.statement)
	if err != nil || bytes.Equal(canonical, r.payload()) {
		return err
	}
	var fields map[uint64]cbor.RawMessage
	spelt := func(want []byte) bool {
		got, err := encoding.Marshal(fields)
		return err == nil && bytes.Equal(got, want)
	}
	known := statementKeys()
	if r.Kind.later() {
		known = headerKeys()
	}
	if cbor.Unmarshal(r.payload(), &fields) == nil && spelt(r.payload()) {
		maps.DeleteFunc(fields, func(key uint64, _ cbor.RawMessage) bool { return !known[key] })
		if spelt(canonical) {
			return nil
		}
	}
	return errors.New("it is not in canonical form")
}
