package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/tools/load"
)

// A record is what the other systems carry in place of a block: a header, the
// very payload that echomem would sign, and a signature of both.
type record []byte

const (
	headerSize    = 8 + 4 + 4 // when it was due, its position in the run, its agent
	signatureSize = len(sig.Signature{})
)

func unsignedRecord(due time.Time, seq, agent int, payload []byte) record {
	r := binary.BigEndian.AppendUint64(nil, uint64(due.UnixMicro()))
	r = binary.BigEndian.AppendUint32(r, uint32(seq))
	r = binary.BigEndian.AppendUint32(r, uint32(agent))
	return append(r, payload...)
}

func (r record) due() time.Time           { return time.UnixMicro(int64(binary.BigEndian.Uint64(r))) }
func (r record) seq() int                 { return int(binary.BigEndian.Uint32(r[8:])) }
func (r record) agent() int               { return int(binary.BigEndian.Uint32(r[12:])) }
func (r record) hash() [sha256.Size]byte  { return sha256.Sum256(r[:len(r)-signatureSize]) }
func (r record) signature() sig.Signature { return sig.Signature(r[len(r)-signatureSize:]) }

// message is what is signed: the hash behind a label, as long as a claim's.
func (r record) message() []byte {
	hash := r.hash()
	return append([]byte("peers benchmark\x00"), hash[:]...)
}

// keyring signs and verifies with the library that echomem uses, expanded keys included.
type keyring struct {
	private   []*sig.PrivateKey
	verifiers []*sig.Verifier
}

func newKeyring(agents int) *keyring {
	k := new(keyring)
	for agent := range agents {
		key := sig.NewPrivateKey(sha256.Sum256(binary.BigEndian.AppendUint32(nil, uint32(agent))))
		k.private, k.verifiers = append(k.private, key), append(k.verifiers, sig.NewVerifier(key.Public()))
	}
	sig.NewTables(k.verifiers, sig.TablesBudget).Give(k.verifiers)
	return k
}

func (k *keyring) sign(unsigned record) record {
	r := append(unsigned, make([]byte, signatureSize)...)
	signature := k.private[r.agent()].Sign(r.message())
	return append(r[:len(unsigned)], signature[:]...)
}

func (k *keyring) verify(r record) bool {
	return k.verifiers[r.agent()].Verify(r.message(), r.signature())
}

var batches = sync.Pool{New: func() any { return new(sig.Batch) }}

// verified returns the records whose signatures hold, checked as one batch.
func (k *keyring) verified(records []record) []record {
	if len(records) == 1 && k.verify(records[0]) {
		return records
	}
	batch := batches.Get().(*sig.Batch)
	defer batches.Put(batch)
	for _, r := range records {
		batch.Add(k.verifiers[r.agent()], r.message(), r.signature())
	}
	var good []record
	for i, ok := range batch.Verify() {
		if ok {
			good = append(good, records[i])
		}
	}
	return good
}

// sink writes verified records to Pebble, without fsync, and times them. Keys
// start with the time, so that Pebble appends and seldom compacts.
type sink struct {
	db *pebble.DB

	mu        sync.Mutex
	timedFrom time.Time
	seen      []bool // by seq
	held      int
	latency   load.Histogram
}

func openSink(dir string) (*sink, error) {
	db, err := pebble.Open(dir, &pebble.Options{FS: thrifty{vfs.Default}, MemTableSize: 64 << 20, Logger: quiet{pebble.DefaultLogger}})
	return &sink{db: db}, err
}

// close writes out the memtable, and waits for the compactions that have begun.
func (s *sink) close() error { return errors.Join(s.db.Flush(), s.db.Close()) }

// thrifty keeps Pebble from reserving 70 MB for each of its logs, which is over 20 GB on 100 nodes.
type thrifty struct{ vfs.FS }

func (t thrifty) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return unreserved{file}, nil
}

type unreserved struct{ vfs.File }

func (unreserved) Preallocate(int64, int64) error { return nil }

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (s *sink) store(records []record) {
	batch := s.db.NewBatch()
	for _, r := range records {
		hash := r.hash()
		_ = batch.Set(append(r[:8:8], hash[:]...), r, nil) // fails only in an indexed batch
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		log.Fatal(err)
	}
	_ = batch.Close() // only returns it to a pool

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range records {
		s.seen = append(s.seen, make([]bool, max(0, r.seq()+1-len(s.seen)))...)
		if s.seen[r.seq()] {
			continue
		}
		s.seen[r.seq()] = true
		s.held++
		if !r.due().Before(s.timedFrom) {
			s.latency.Add(time.Since(r.due()))
		}
	}
}

// drain passes fn whatever has queued up, as soon as there is anything.
func drain(queue <-chan record, fn func([]record)) {
	var records []record
	for first := range queue {
		for records = append(records[:0], first); len(queue) > 0; {
			records = append(records, <-queue)
		}
		fn(records)
	}
}
