package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/mmcloughlin/avo/operand"
)

func TestTheCommittedAssemblyIsTheGeneratorsOutput(t *testing.T) {
	want, err := generate()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join("..", output)); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is not what `go generate` writes (%v)", output, err)
	}
}

func TestAMissingCarryStopsTheGenerator(t *testing.T) {
	for name, mistake := range map[string]func(a element, to operand.Mem){
		"a loose factor":         func(a element, _ operand.Mem) { a.times(a.carry()) },
		"a sum of carried limbs": func(a element, _ operand.Mem) { a.carry().plus(a.carry()).squared() },
		"a loose limb, stored":   func(a element, to operand.Mem) { slot{to, carried}.store(a) },
		"a sum that overflows":   func(a element, _ operand.Mem) { a[0].shiftedUp(3).plus(a[0].shiftedUp(3)) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if _, proof := recover().(string); !proof {
					t.Error("it was let through")
				}
			}()
			start()
			kernel("mistaken", "a *byte", func() { mistake(slot{pointer("a"), loose}.load(), pointer("a")) })
		})
	}
}
