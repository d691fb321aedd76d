package blocklog

import (
	"bytes"
	"slices"
	"strings"
	"testing"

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
