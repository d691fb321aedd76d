package blocklog

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
)

func anyDictionaryHas(t *testing.T, fs *disktest.FS, text string) bool {
	z, err := zstd.NewReader(nil)
	must(t, err)
	defer z.Close()
	return slices.ContainsFunc(fs.Files("log"), func(path string) bool {
		stored, err := disk.ReadFile(fs, path)
		must(t, err)
		content, _ := z.DecodeAll(stored, nil)
		return strings.Contains(path, dictionarySuffixes[0]) && bytes.Contains(content, []byte(text))
	})
}

func TestARetiredDictionaryLeavesTheDisk(t *testing.T) {
	const secret = "the password is correct horse battery staple"
	sample := packtest.Blocks(98, 500)
	for i := range 20 {
		sample[i].Payload = append(slices.Clip(sample[i].Payload), secret...)
	}
	leaky := pack.Train(sample)
	for _, claims := range []int{3, 1500} {
		fs := disktest.New()
		l := open(t, fs)
		l.StartPacking()
		records := writeClaims(t, l, 1, claims, leaky)
		if !anyDictionaryHas(t, fs, secret) {
			t.Fatal("the secret is in no dictionary")
		}
		// In the second round a peer has yet to give it up, and in the last the log has nothing new to make one from.
		for round, edition := range []uint64{1, 1, 2, 3} {
			if round == 1 {
				records = append(records, writeClaims(t, l, 2, 30, leaky)...)
			}
			must(t, l.RetireDictionaries(edition))
			fs = fs.Crash(nil)
			l = open(t, fs)
			packAll(t, l)
			if wantRecords(t, l, records); anyDictionaryHas(t, fs, secret) {
				t.Fatalf("%d claims, round %d: the secret is still in one of %v", claims, round, fs.Files("log"))
			}
		}
	}
}

func TestDictionariesRetireOneWaitAfterTheFirstDrop(t *testing.T) {
	fs, began := disktest.New(), time.Unix(1<<30, 0)
	l, used := open(t, fs), pack.Train(packtest.Blocks(98, 50))
	l.StartPacking()
	records := writeClaims(t, l, 1, 10, used)
	for i, step := range []struct {
		minute         time.Duration
		drops, retired bool
	}{{minute: -500}, {minute: -100}, {minute: 900, drops: true}, {minute: 0}, {minute: 59, drops: true}, {minute: 60, retired: true}} {
		if step.drops {
			_, err := l.Propose(func(add func(Span)) error { add(Span{records[i].Position, records[i].End()}); return nil }, nil, l.Tally()+1)
			must(t, err)
			must(t, l.Adopt())
		}
		must(t, l.RetireAfterDrop(began.Add(step.minute*time.Minute), time.Hour, false))
		fs = fs.Crash(nil)
		if l = open(t, fs); l.isRetired(used.ID()) != step.retired {
			t.Fatalf("at minute %d, retired is %v", step.minute, !step.retired)
		}
	}
	for hour, waits := range []bool{true, false, false} { // the second drop has a wait of its own
		must(t, l.RetireAfterDrop(began.Add(time.Duration(2+hour)*time.Hour), time.Hour, false))
		if got := l.retired.Load().Due != 0; got != waits {
			t.Errorf("at hour %d, waiting is %v", 2+hour, got)
		}
	}
}

func TestALogThatWasFilledAfterADropRetiresItsDictionariesOnce(t *testing.T) {
	fs, began := disktest.New(), time.Unix(1<<30, 0)
	l, used := open(t, fs), pack.Train(packtest.Blocks(98, 50))
	l.StartPacking()
	writeClaims(t, l, 1, 10, used)
	for hour, step := range []struct{ elsewhere, waits, retired bool }{
		{}, {elsewhere: true, waits: true}, {elsewhere: true, retired: true}, {elsewhere: true, retired: true}, {retired: true}, {elsewhere: true, retired: true},
	} {
		must(t, l.RetireAfterDrop(began.Add(time.Duration(hour)*time.Hour), time.Hour, step.elsewhere))
		fs = fs.Crash(nil)
		l = open(t, fs)
		if waits, retired := l.retired.Load().Due != 0, l.isRetired(used.ID()); waits != step.waits || retired != step.retired {
			t.Errorf("at hour %d, waiting is %v and retired is %v", hour, waits, retired)
		}
	}
}
