package blocklog

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAGateThatCannotBeReadIsDamagedAndIsWrittenAgain(t *testing.T) {
	sound := disktest.New()
	must(t, WriteGate(sound, "log", 4))
	fs, err := sound.WithBadSector("log/"+gateName, 0)
	must(t, err)
	if _, err := ReadGate(fs, "log"); !errors.Is(err, ErrDamaged) {
		t.Fatal("reading it gave ", err)
	}
	must(t, WriteGate(fs, "log", 4))
	if version, err := ReadGate(fs, "log"); version != 4 {
		t.Fatal("written again, it gave ", version, err)
	}
}
