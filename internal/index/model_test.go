package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk"
)

const testDir = "data/index"

var (
	testTables  = []TableSpec{{Name: "rising", Lookups: true}, {Name: "rewritten", Lookups: true}, {Name: "text"}, {Name: "numbered", Lookups: true, Numbered: true}}
	testColumns = []ColumnSpec{{Name: "rows"}, {Name: "notes"}}
	// tinyGeometry gives a few thousand entries many blocks, parts and merges.
	tinyGeometry = geometry{blockBytes: 200, lookupEntries: 5, partBlocks: 4, smallRun: 2000, largeMerge: 20_000, leastFilePages: 8}
)

// model is what an index must hold, in plain maps.
type model struct {
	tables  map[string]map[string]string
	columns map[string][]byte
	meta    string
}

func newModel() *model {
	m := &model{tables: map[string]map[string]string{}, columns: map[string][]byte{}}
	for _, spec := range testTables {
		m.tables[spec.Name] = map[string]string{}
	}
	return m
}

func (m *model) clone() *model {
	c := &model{tables: map[string]map[string]string{}, columns: map[string][]byte{}, meta: m.meta}
	for name, table := range m.tables {
		c.tables[name] = maps.Clone(table)
	}
	for name, column := range m.columns {
		c.columns[name] = slices.Clone(column)
	}
	return c
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// randomKey draws a key of the table's shape. Text keys share long prefixes,
// end in zeros, and are now and then empty or of the greatest length.
func (m *model) randomKey(rng *rand.Rand, table string) []byte {
	switch table {
	case "rising", "numbered":
		clock := uint64(len(m.tables[table]) + rng.IntN(8))
		if rng.IntN(50) == 0 {
			clock = rng.Uint64N(2*clock + 1)
		}
		return append(binary.BigEndian.AppendUint64(nil, clock), randomBytes(rng, 32)...)
	case "rewritten":
		return binary.BigEndian.AppendUint32(nil, rng.Uint32N(1<<rng.IntN(13)))
	}
	key := bytes.Repeat([]byte("p"), []int{0, 0, 0, 5, 5, 20, 20, 1094}[rng.IntN(8)])
	for range rng.IntN(7) {
		key = append(key, "\x00\x01a\xff"[rng.IntN(4)])
	}
	return key
}

func randomValue(rng *rand.Rand) []byte {
	if rng.IntN(1000) == 0 {
		return randomBytes(rng, 20_000)
	}
	return randomBytes(rng, []int{0, 4, 4, 10, 200}[rng.IntN(5)])
}

// write makes n random writes to both db and m.
func (m *model) write(rng *rand.Rand, db *DB, n int) {
	for range n {
		value := randomValue(rng)
		if rng.IntN(4) == 0 {
			name := testColumns[rng.IntN(len(testColumns))].Name
			if offset := db.Column(name).Append(value); offset != uint64(len(m.columns[name])) {
				panic(fmt.Sprintf("Append to %s returned %d, want %d", name, offset, len(m.columns[name])))
			}
			m.columns[name] = append(m.columns[name], value...)
			continue
		}
		name := testTables[rng.IntN(len(testTables))].Name
		key := m.randomKey(rng, name)
		if name == "numbered" {
			value = append(binary.AppendUvarint(nil, uint64(len(m.tables[name]))), value...)
		}
		db.Table(name).Put(key, value)
		m.tables[name][string(key)] = string(value)
	}
	db.Publish(nil)
}

// freeze freezes db under a new meta, and returns the state to be committed.
func (m *model) freeze(rng *rand.Rand, db *DB) (frozen *model, commit func() error) {
	m.meta = fmt.Sprint(rng.Uint64())
	return m.clone(), db.Freeze([]byte(m.meta))
}

// compare reads all of db in every way. It returns db's first error, or
// describes the first wrong answer.
func (m *model) compare(rng *rand.Rand, db *DB) error {
	snapshot := db.Snapshot()
	defer snapshot.Release()
	if err := m.compareContent(rng, snapshot); err != nil {
		return err
	}
	return db.Check(context.Background())
}

// content is a DB or a Snapshot.
type content interface {
	Table(name string) *Table
	Column(name string) *Column
}

func (m *model) compareContent(rng *rand.Rand, db content) error {
	for _, spec := range testTables {
		if err := m.compareTable(rng, db.Table(spec.Name), spec.Name); err != nil {
			return fmt.Errorf("table %s: %w", spec.Name, err)
		}
	}
	for _, spec := range testColumns {
		name := spec.Name
		if err := compareColumn(rng, db.Column(name), m.columns[name]); err != nil {
			return fmt.Errorf("column %s: %w", name, err)
		}
	}
	return nil
}

func (m *model) compareTable(rng *rand.Rand, table *Table, name string) error {
	want := m.tables[name]
	keys := slices.Sorted(maps.Keys(want))
	probes := slices.Clone(keys)
	for range 30 {
		probes = append(probes, string(m.randomKey(rng, name)))
	}
	for _, key := range probes {
		got, ok, err := table.Get([]byte(key), nil)
		if err != nil {
			return err
		}
		if value, held := want[key]; ok != held || string(got) != value {
			return fmt.Errorf("Get(%x) = %x, %v; want %x, %v", key, got, ok, value, held)
		}
	}
	for range 10 {
		from, to := probes[rng.IntN(len(probes))], probes[rng.IntN(len(probes))]
		if err := compareScan(table, want, keys, []byte(from), []byte(to), 1+rng.IntN(200)); err != nil {
			return err
		}
	}
	return compareScan(table, want, keys, nil, nil, len(keys)+1)
}

func compareScan(table *Table, want map[string]string, keys []string, from, to []byte, limit int) error {
	var expected, got []string
	start, _ := slices.BinarySearch(keys, string(from))
	for _, key := range keys[start:min(len(keys), start+limit)] {
		if to == nil || key < string(to) {
			expected = append(expected, key+"="+want[key])
		}
	}
	err := table.Scan(from, to, func(key, value []byte) bool {
		got = append(got, string(key)+"="+string(value))
		return len(got) < limit
	})
	if err != nil {
		// What came before the error must be right too.
		expected = expected[:min(len(got), len(expected))]
	}
	if !slices.Equal(got, expected) {
		return fmt.Errorf("Scan(%x, %x) gave %d entries that are not the %d expected", from, to, len(got), len(expected))
	}
	return err
}

func compareColumn(rng *rand.Rand, column *Column, want []byte) error {
	if column.Len() != uint64(len(want)) {
		return fmt.Errorf("Len = %d, want %d", column.Len(), len(want))
	}
	for start, end, i := 0, len(want), 0; i < 20; i++ {
		got := make([]byte, end-start)
		if err := column.ReadAt(got, uint64(start)); err != nil {
			return err
		}
		if !bytes.Equal(got, want[start:end]) {
			return fmt.Errorf("bytes %d to %d differ", start, end)
		}
		start = rng.IntN(len(want) + 1)
		end = min(len(want), start+rng.IntN(3000))
	}
	return nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTest(t testing.TB, fs disk.FS) *DB {
	t.Helper()
	db, err := open(fs, testDir, testTables, testColumns, tinyGeometry)
	must(t, err)
	return db
}
