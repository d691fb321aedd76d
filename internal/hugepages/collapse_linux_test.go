package hugepages

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(&b[0])) }

// memoryWith returns aligned memory in which each huge page's worth is written, but for its first so many bytes.
func memoryWith(t *testing.T, holes ...int) []byte {
	if os.Getpagesize() != smallPage {
		t.Skip("pages have another size")
	}
	room, err := unix.Mmap(-1, 0, (len(holes)+1)*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(room)) })
	_ = unix.Madvise(room, unix.MADV_NOHUGEPAGE) // or some kernels would fill the holes; others have no such pages
	memory := room[roundUp(addressOf(room))-addressOf(room):][:len(holes)*hugePage]
	for i, hole := range holes {
		for at := hole; at < hugePage; at += smallPage {
			memory[i*hugePage+at] = 1
		}
	}
	return memory
}

func TestOnlyMemoryThatIsInUseGetsHugePages(t *testing.T) {
	for name, c := range map[string]struct {
		holes []int
		want  []span
	}{
		"neighbours are joined":      {[]int{0, smallPage, hugePage, 0}, []span{{0, 2}, {3, 4}}},
		"sparse memory stays sparse": {[]int{mostHoles + smallPage, hugePage}, nil},
		"a pass fills few holes":     {[]int{mostHoles, mostHoles, mostHoles, mostHoles, smallPage, 0}, []span{{0, 4}, {5, 6}}},
	} {
		memory := memoryWith(t, c.holes...)
		start := addressOf(memory)
		var got []span
		for _, s := range denseSpans(start, start+uintptr(len(memory))) {
			got = append(got, span{(s.start - start) / hugePage, (s.end - start) / hugePage})
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAMappedFileIsAlignedAndKeepsItsBytes(t *testing.T) {
	content, path := bytes.Repeat([]byte("claim"), hugePage/4), filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	must(t, err)
	mapped, unmap, err := Map(file, len(content))
	must(t, err)
	must(t, file.Close())
	Collapse()
	if addressOf(mapped)%hugePage != 0 || !bytes.Equal(mapped, content) {
		t.Errorf("the map at %#x is not aligned, or differs from its file", addressOf(mapped))
	}
	must(t, unmap())
}
