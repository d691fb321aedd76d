package sig

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim/sig/comb"
)

// TablesBudget is the most bytes that are worth spending on tables. It gives each of 5,000 keys 6 KiB, and each of 680 the largest, 48 KiB.
const TablesBudget = 32 << 20

// TablesFormat numbers the form of an image. It must change with that, or with any of comb.Sizes.
//
// An image is each key's table, each key, and a footer: the format, a table's length, and the XXH64 of all before it.
const TablesFormat = 1

const (
	keyBytes    = len(PublicKey{})
	sumBytes    = 8
	footerBytes = 4 + 4 + sumBytes
)

// ErrDamagedTables is the error for bytes that WriteTables did not write.
var ErrDamagedTables = errors.New("the signature tables are damaged")

// table is one key's.
type table struct {
	size    *comb.Size
	entries comb.Table
	owner   *Tables // or nil, if a batch built it
}

// Tables speed up the batches of a set of keys, and change no verdict. They lie in
// one image, which holds no pointer and no secret, so processes can share it.
type Tables struct {
	size          *comb.Size
	entries, keys []byte
	holders       []*Verifier
}

// UsesTables reports whether Tables are of any use on this processor.
func UsesTables() bool { return comb.Available }

// WriteTables writes the image of the largest tables that fit in a budget of bytes. It leaves out
// the keys that verify nothing, and the last ones if even the smallest tables do not fit.
func WriteTables(w io.Writer, verifiers []*Verifier, budget int) error {
	room := func(size *comb.Size) int { return max(0, budget-footerBytes) / (size.Bytes() + keyBytes) }
	size := comb.Sizes[0]
	for _, larger := range comb.Sizes {
		if len(verifiers) <= room(larger) {
			size = larger
		}
	}
	var keys [][32]byte
	for i := 0; i < min(len(verifiers), room(size)) && UsesTables(); i++ {
		keys = append(keys, verifiers[i].key)
	}
	sum := xxhash.New()
	summed := io.MultiWriter(w, sum)
	var tail []byte
	for i, entries := range size.Tables(keys) {
		if _, err := summed.Write(entries); err != nil {
			return err
		}
		tail = append(tail, keys[i][:]...)
	}
	tail = binary.LittleEndian.AppendUint32(tail, TablesFormat)
	tail = binary.LittleEndian.AppendUint32(tail, uint32(size.Bytes()))
	if _, err := summed.Write(tail); err != nil {
		return err
	}
	return binary.Write(w, binary.LittleEndian, sum.Sum64())
}

// OpenTables checks an image against damage, but not against whoever wrote it, who could make any signature pass.
// The image must stay as it is until Withdraw has returned.
func OpenTables(image []byte) (*Tables, error) {
	if len(image) < footerBytes {
		return nil, ErrDamagedTables
	}
	body, footer := image[:len(image)-footerBytes], image[len(image)-footerBytes:]
	format, tableBytes := binary.LittleEndian.Uint32(footer), int(binary.LittleEndian.Uint32(footer[4:]))
	size := slices.IndexFunc(comb.Sizes, func(s *comb.Size) bool { return s.Bytes() == tableBytes })
	if format != TablesFormat || size < 0 || len(body)%(tableBytes+keyBytes) != 0 ||
		xxhash.Sum64(image[:len(image)-sumBytes]) != binary.LittleEndian.Uint64(footer[8:]) {
		return nil, ErrDamagedTables
	}
	keysAt := len(body) / (tableBytes + keyBytes) * tableBytes
	return &Tables{comb.Sizes[size], body[:keysAt], body[keysAt:], nil}, nil
}

// NewTables makes in this process's own memory what WriteTables would write.
func NewTables(verifiers []*Verifier, budget int) *Tables {
	largest := len(verifiers)*(comb.Sizes[len(comb.Sizes)-1].Bytes()+keyBytes) + footerBytes
	image := bytes.NewBuffer(make([]byte, 0, min(budget, largest)))
	_ = WriteTables(image, verifiers, budget) // a buffer never fails
	tables, _ := OpenTables(image.Bytes())
	return tables
}

// Give gives each verifier its key's table, if that is here. Only one goroutine may call it and Withdraw.
func (t *Tables) Give(verifiers []*Verifier) {
	places := make(map[PublicKey]int, len(t.keys)/keyBytes)
	for i := range len(t.keys) / keyBytes {
		places[PublicKey(t.keys[i*keyBytes:])] = i * t.size.Bytes()
	}
	for _, v := range verifiers {
		at, found := places[v.key]
		if had := v.table.Load(); found && (had == nil || had.owner != t) {
			v.table.Store(&table{t.size, t.entries[at:][:t.size.Bytes()], t})
			t.holders = append(t.holders, v)
		}
	}
}

// inUse is held for reading while a batch has tables in hand.
var inUse sync.RWMutex

// Withdraw takes the tables from the verifiers that still have them, and waits for any batch that is reading them.
func (t *Tables) Withdraw() {
	inUse.Lock()
	defer inUse.Unlock()
	for _, v := range t.holders {
		if had := v.table.Load(); had != nil && had.owner == t {
			v.table.CompareAndSwap(had, nil)
		}
	}
	t.holders = nil
}
