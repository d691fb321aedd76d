package disk_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, fsys disk.FS, path string) string {
	t.Helper()
	data, err := disk.ReadFile(fsys, path)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing"
	}
	must(t, err)
	return string(data)
}

func write(t *testing.T, fsys disk.FS, path, text string, offset int64) disk.File {
	t.Helper()
	file, err := fsys.OpenFile(path, true)
	must(t, err)
	_, err = file.WriteAt([]byte(text), offset)
	must(t, err)
	return file
}

func TestBothFileSystemsBehaveAlike(t *testing.T) {
	for name, fsys := range map[string]disk.FS{"real": disk.OS, "in memory": disktest.New()} {
		t.Run(name, func(t *testing.T) {
			top := filepath.Join(t.TempDir(), "top")
			dir := filepath.Join(top, "a", "b")
			must(t, fsys.MkdirAll(dir))
			file := write(t, fsys, dir+"/z", "text", 2)
			must(t, errors.Join(file.Truncate(5), file.Sync(), fsys.Rename(dir+"/z", dir+"/y")))
			must(t, disk.WriteAtomic(fsys, dir+"/x", nil))
			if got := read(t, fsys, dir+"/y") + read(t, fsys, dir+"/x"); got != "\x00\x00tex" {
				t.Errorf("read %q", got)
			}
			if names, err := fsys.List(dir); err != nil || !slices.Equal(names, []string{"x", "y"}) {
				t.Errorf("List gave %q, %v", names, err)
			}
			must(t, errors.Join(disk.RemoveAll(fsys, top), disk.RemoveAll(fsys, top)))
			if _, err := fsys.List(top); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("List of a removed folder gave %v", err)
			}
			_, err := file.ReadAt(make([]byte, 5), 0)
			must(t, errors.Join(err, file.Close()))
		})
	}
}

func TestRealFilesArePrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	must(t, errors.Join(disk.OS.MkdirAll(dir), disk.WriteAtomic(disk.OS, dir+"/key", nil)))
	for path, want := range map[string]fs.FileMode{dir: 0o700, dir + "/key": 0o600} {
		info, err := os.Stat(path)
		must(t, err)
		if info.Mode().Perm() != want {
			t.Errorf("%s has mode %v, want %v", path, info.Mode().Perm(), want)
		}
	}
}

func TestWriteAtomicLeavesOldOrNew(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(1, 1))
	before, after := strings.Repeat("o", 3000), strings.Repeat("n", 2000)
	must(t, disk.WriteAtomic(fsys, "file", []byte(before)))
	fsys.SetHook(func(op disktest.Op) error {
		for range 50 {
			if got := read(t, fsys.Crash(rng), "file"); got != before && got != after {
				t.Fatalf("a crash before %v left %q", op, got)
			}
		}
		return nil
	})
	must(t, disk.WriteAtomic(fsys, "file", []byte(after)))
	if read(t, fsys.Crash(nil), "file") != after {
		t.Error("the new content is not durable")
	}
}

func TestCrashLosesAndTearsWhatIsNotSynced(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(2, 2))
	must(t, write(t, fsys, "log", "kept", 0).Sync())
	if got := read(t, fsys.Kill().Crash(nil), "log"); got != "missing" {
		t.Errorf("a file whose folder was never synced holds %q", got)
	}
	must(t, fsys.SyncDir("."))
	write(t, fsys, "log", strings.Repeat("x", 1020), 4)
	survivors := map[int]bool{}
	for range 200 {
		got := read(t, fsys.Crash(rng), "log")
		if !strings.HasPrefix(got, "kept") {
			t.Fatalf("a crash left %q", got)
		}
		survivors[strings.Count(got, "x")] = true
	}
	if !survivors[0] || !survivors[508] || !survivors[512] || !survivors[1020] {
		t.Errorf("the unsynced bytes that survived numbered only %v", survivors)
	}
}

func TestFailedSyncShowsWhatItLost(t *testing.T) {
	fsys := disktest.New()
	file := write(t, fsys, "log", "lost", 0)
	fsys.SetHook(func(disktest.Op) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync gave %v", err)
	}
	fsys.SetHook(nil)
	must(t, errors.Join(file.Sync(), fsys.SyncDir(".")))
	if shown, kept := read(t, fsys, "log"), read(t, fsys.Crash(nil), "log"); shown != "lost" || kept != "" {
		t.Errorf("reads show %q and a crash keeps %q", shown, kept)
	}
}

func TestCapacity(t *testing.T) {
	fsys := disktest.New()
	fsys.SetCapacity(6)
	if n, err := write(t, fsys, "a", "1234", 0).WriteAt([]byte("5678"), 4); n != 2 || !disk.IsFull(err) {
		t.Errorf("a write past the capacity gave %d, %v", n, err)
	}
	must(t, fsys.Remove("a"))
	must(t, disk.WriteAtomic(fsys, "b", []byte("123456")))
}
