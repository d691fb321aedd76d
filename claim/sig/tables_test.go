package sig

import (
	"bytes"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim/sig/comb"
)

func honestVerifiers(t testing.TB, n int) (verifiers []*Verifier) {
	if !UsesTables() {
		t.Skip("this processor has no vector verifier")
	}
	for i := range n {
		verifiers = append(verifiers, NewVerifier(honest(i).key))
	}
	return verifiers
}

func imageOf(t testing.TB, verifiers []*Verifier, budget int) []byte {
	var image bytes.Buffer
	if err := WriteTables(&image, verifiers, budget); err != nil {
		t.Fatal(err)
	}
	return image.Bytes()
}

// The library would accept whatever the tables did not, so only its being unused shows that they work.
func TestKeysGetTheLargestTablesThatFit(t *testing.T) {
	for _, c := range []struct{ budget, keys, bytes int }{
		{1 << 20, 20, 48 << 10}, {960 << 10, 20, 24 << 10}, {121 << 10, 20, 6 << 10}, {16 << 10, 10, 1536}, {100, 0, 0},
	} {
		verifiers := honestVerifiers(t, 20)
		image := imageOf(t, verifiers, c.budget)
		tables, err := OpenTables(image)
		if err != nil || len(image) > c.budget {
			t.Fatalf("a budget of %d gives %d bytes, and the error %v", c.budget, len(image), err)
		}
		tables.Give(verifiers)
		var batch Batch
		for i, v := range verifiers {
			batch.Add(v, honest(i).message, honest(i).signature)
		}
		for i, valid := range batch.Verify() {
			got, given := verifiers[i].table.Load(), i < c.keys
			if !valid || verifiers[i].expanded != nil || (got.owner == tables) != given || given && len(got.entries) != c.bytes {
				t.Errorf("with a budget of %d, key %d has %d bytes, and valid is %t", c.budget, i, len(got.entries), valid)
			}
		}
	}
}

func TestWithdrawingOldTablesLeavesTheNew(t *testing.T) {
	verifiers := honestVerifiers(t, 2)
	old := NewTables(verifiers, TablesBudget)
	old.Give(verifiers)
	newer := NewTables(verifiers[1:], TablesBudget)
	newer.Give(verifiers)
	old.Withdraw()
	if verifiers[0].table.Load() != nil || verifiers[1].table.Load().owner != newer {
		t.Error("a key still has the old tables")
	}
}

func TestDamageToOpenTablesChangesNoVerdict(t *testing.T) {
	for name, damage := range map[string]func([]byte){
		"zeros":        func(image []byte) { clear(image) },
		"a lost page":  func(image []byte) { clear(image[4096:8192]) },
		"ones":         func(image []byte) { copy(image, bytes.Repeat([]byte{0xff}, len(image))) },
		"moved a byte": func(image []byte) { copy(image, image[1:]) },
	} {
		verifiers := honestVerifiers(t, 9)
		tables := NewTables(verifiers, TablesBudget)
		tables.Give(verifiers)
		damage(tables.entries)
		eachPath(func(path string) {
			var batch Batch
			var want []bool
			for i, v := range verifiers {
				s := honest(i)
				batch.Add(v, s.message, s.signature)
				batch.Add(v, messageOf("other"), s.signature)
				clear(s.signature[:32])
				batch.Add(v, s.message, s.signature)
				want = append(want, true, false, false)
			}
			if got := batch.Verify(); !slices.Equal(got, want) {
				t.Errorf("%s, by %s: the verdicts are %v", name, path, got)
			}
		})
	}
}

func FuzzADamagedImageIsRefused(f *testing.F) {
	sound := imageOf(f, honestVerifiers(f, 2), 3*comb.Sizes[0].Bytes())
	for _, at := range []int{0, 2000, len(sound) - 20, len(sound) - 16, len(sound) - 11, len(sound) - 1} {
		f.Add(uint16(at), uint8(1), uint16(len(sound)))
		f.Add(uint16(0), uint8(0), uint16(at))
	}
	f.Fuzz(func(t *testing.T, at uint16, flip uint8, length uint16) {
		image := append(slices.Clone(sound), make([]byte, length)...)
		image[int(at)%len(sound)] ^= flip
		image = image[:length]
		if _, err := OpenTables(image); (err == nil) != bytes.Equal(image, sound) {
			t.Errorf("got the error %v", err)
		}
	})
}
