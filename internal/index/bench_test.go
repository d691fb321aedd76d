package index

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/disk"
)

// BenchmarkClaim does to the index what one claim does, with commits beside it
// and merges behind it. Choose the store's size with -benchtime=20000000x.
func BenchmarkClaim(b *testing.B) {
	specs := []TableSpec{{"ids", true}, {"findings", true}, {"tallies", true}, {"subjects", false}, {"postings", false}}
	db, err := Open(disk.OS, b.TempDir(), specs, []string{"rows", "notes"})
	must(b, err)
	load := claimLoad{db: db, rng: rand.New(rand.NewPCG(1, 1))}
	committed := make(chan error, 1)
	committed <- nil
	for n := uint32(1); b.Loop(); n++ {
		if err := load.apply(n); err != nil {
			b.Fatal(err)
		}
		if n%64 == 0 && db.Unflushed() > min(max(4*int(n), 2<<20), 16<<20) {
			must(b, <-committed)
			commit := db.Freeze(nil)
			go func() { committed <- commit() }()
		}
	}
	must(b, errors.Join(<-committed, db.Freeze(nil)()))
	b.ReportMetric(float64(db.DiskBytes())/float64(b.N), "disk-B/op")
	must(b, db.Close())
}

type claimLoad struct {
	db         *DB
	rng        *rand.Rand
	key, value [40]byte
}

func (l *claimLoad) id(n uint32) []byte {
	key := binary.BigEndian.AppendUint64(l.key[:0], 1<<50+uint64(n)*750)
	for i := range uint64(4) {
		key = binary.BigEndian.AppendUint64(key, (uint64(n)<<2+i)*goldenRatio)
	}
	return key
}

// apply adds claim n. Odd claims are new findings. Even ones cite an earlier
// claim, whose age is spread evenly over the powers of two.
func (l *claimLoad) apply(n uint32) error {
	ids, findings, tallies := l.db.Table("ids"), l.db.Table("findings"), l.db.Table("tallies")
	_, _, err := ids.Get(l.id(n), l.value[:])
	ids.Put(l.id(n), l.value[:4])
	l.db.Column("rows").Append(l.value[:25])
	l.db.Column("notes").Append(l.value[:10])
	finding := n
	if n%2 == 1 {
		key := binary.BigEndian.AppendUint64(l.key[:0], l.rng.Uint64())
		_, _, findErr := findings.Get(key, l.value[:])
		err = errors.Join(err, findErr)
		findings.Put(key, l.value[:4])
		l.db.Table("subjects").Put(append(append(l.key[8:8], "pkg:golang/"...), key...), nil)
	} else {
		finding = (n - 1 - l.rng.Uint32N(min(n-1, 1<<l.rng.IntN(28)))) | 1
		_, _, idErr := ids.Get(l.id(finding), l.value[:])
		_, _, tallyErr := tallies.Get(binary.BigEndian.AppendUint32(l.key[:0], finding), l.value[:])
		err = errors.Join(err, idErr, tallyErr, l.db.Column("rows").ReadAt(l.value[:25], uint64(finding-1)*25))
		tallies.Put(l.key[:4], l.value[:10])
	}
	for kind, owner := range []uint32{finding, l.rng.Uint32N(4000)} {
		key := binary.BigEndian.AppendUint32(append(l.key[:0], byte(kind)), owner)
		l.db.Table("postings").Put(binary.BigEndian.AppendUint32(key, n), nil)
	}
	return err
}
