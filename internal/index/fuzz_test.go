package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// Checksums would stop a fuzzer at the door, so these targets sign its bytes.
// Any answer is then allowed, but no panic and no error other than ErrCorrupt.

func onlyCorrupt(t *testing.T, err error) {
	t.Helper()
	if err != nil && !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}

func readEverything(t *testing.T, db *DB, key []byte) {
	for _, table := range db.tables {
		for range 2 { // the second time, through any filter
			_, _, err := table.Get(key, nil)
			onlyCorrupt(t, err)
		}
		onlyCorrupt(t, table.Scan(key, nil, func(_, _ []byte) bool { return true }))
	}
	for _, column := range db.columns {
		onlyCorrupt(t, column.ReadAt(make([]byte, min(column.Len(), 5000)), 0))
	}
	onlyCorrupt(t, db.Check(context.Background()))
	must(t, db.Close())
}

func blockOf(keysAndValues ...string) []byte {
	var w blockWriter
	for pair := range slices.Chunk(keysAndValues, 2) {
		w.add([]byte(pair[0]), []byte(pair[1]))
	}
	return w.buf
}

func FuzzBlockReader(f *testing.F) {
	f.Add(blockOf("", "", "ab", "1", "ac", "2", "acd", "33"), []byte("ac"))
	f.Fuzz(func(t *testing.T, block, key []byte) {
		onlyCorrupt(t, eachEntry(block, func(_, _ []byte) error { return nil }))
		r := blockReader{block: block}
		if _, equal := r.seek(key); equal && !bytes.HasSuffix(key, r.suffix()) {
			t.Errorf("seek(%q) matched the suffix %q", key, r.suffix())
		}
	})
}

func FuzzBlockSeekEqualsBinarySearch(f *testing.F) {
	f.Add([]byte("a,ab,abc,abd,b,"), []byte("abcc"))
	f.Fuzz(func(t *testing.T, list, key []byte) {
		keys := bytes.Split(list, []byte(","))
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		var w blockWriter
		for _, k := range keys {
			w.add(k, k)
		}
		r := blockReader{block: w.buf}
		found, equal := r.seek(key)
		i, held := slices.BinarySearchFunc(keys, key, bytes.Compare)
		if found != (i < len(keys)) || equal != held || found && !bytes.Equal(r.value(), keys[i]) {
			t.Fatalf("seek(%q) in %q gave %v, %v", key, keys, found, equal)
		}
	})
}

func FuzzRun(f *testing.F) {
	block, bloom := blockOf("a", "1", "c", "2"), newFilter([]uint64{hashKey([]byte("a"))})
	fences := blockOf("a", string(appendSizes(nil, int64(len(block)+sumSize))))
	sizes := appendSizes(nil, 0, int64(len(block)+sumSize), int64(len(fences)+sumSize), int64(len(bloom)+sumSize))
	f.Add(block, fences, []byte(bloom), blockOf("a", string(sizes)), []byte("b"))
	f.Fuzz(func(t *testing.T, block, fences, bloom, directory, key []byte) {
		fs := disktest.New()
		must(t, fs.MkdirAll(testDir))
		db, record := openTest(t, fs), runRecord{Last: []byte("z")}
		file, err := db.writeRunFile(func(out *fileWriter) error {
			for _, unit := range [][]byte{block, fences, bloom, directory} {
				record.Directory = out.writeUnit(unit)
			}
			return nil
		})
		must(t, err)
		r, err := openRun(file, record)
		onlyCorrupt(t, err)
		if err == nil {
			v := db.edit()
			v.tables[0].runs = []*run{r}
			db.replace(v, db.current.Load())
		}
		readEverything(t, db, key)
	})
}

func FuzzManifest(f *testing.F) {
	const path = testDir + "/" + manifestName
	sound := disktest.New()
	db := openTest(f, sound)
	newModel().commitRounds(f, rand.New(rand.NewPCG(1, 1)), db, 2, 100)
	must(f, db.Close())
	encoded, err := disk.ReadFile(sound, path)
	must(f, err)
	f.Add(encoded[:len(encoded)-sumSize])
	f.Fuzz(func(t *testing.T, unsigned []byte) {
		fs := sound.Kill()
		signed := binary.LittleEndian.AppendUint32(slices.Clone(unsigned), crc32.Checksum(unsigned, castagnoli))
		must(t, disk.WriteAtomic(fs, path, signed))
		db, err := Open(fs, testDir, testTables, testColumns)
		onlyCorrupt(t, err)
		if err == nil {
			readEverything(t, db, []byte("p"))
		}
	})
}
