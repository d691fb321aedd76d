package backup

import (
	"crypto/sha256"
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFileOfAWrongSizeOrKindIsDamageLikeAnyOther(t *testing.T) {
	for want, spoil := range map[error]func(path string) error{
		errTooLarge: func(path string) error { return os.Truncate(path, 1<<36) },
		errChanged:  func(path string) error { return os.Truncate(path, 4*trustedBytes) },
		errNotPlain: func(path string) error { return errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)) },
	} {
		var named error
		folder, content := NewFolder(t.TempDir(), func(_ string, cause error) { named = cause }), []byte("some records")
		file := hash(sha256.Sum256(content)).file(records)
		if err := errors.Join(folder.put(file, content), spoil(folder.path(file))); err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		read, err := folder.read(file)
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; err != nil || string(read) != string(content) || !errors.Is(named, want) || taken > trustedBytes {
			t.Errorf("for %q it named %q, took %d bytes, and read %q: %v", want, named, taken, read, err)
		}
		if _, _, err := folder.readChunk(file, 0); err == nil {
			t.Errorf("for %q it read a chunk", want)
		}
		putErr := folder.put(file, content)
		if _, err := folder.readOne(file); err != nil || putErr != nil {
			t.Errorf("%q was not mended: %v, %v", want, putErr, err)
		}
	}
}
