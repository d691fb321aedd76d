package artifacts

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// unsound is a server that writes in place, and now and then tears an upload, breaks off a download, fails or lies.
type unsound struct {
	mu      sync.Mutex
	random  *rand.Rand
	files   map[string][]byte
	missing int
}

func (u *unsound) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	u.mu.Lock()
	defer u.mu.Unlock()
	data, held := u.files[r.URL.Path]
	sent, _ := io.ReadAll(r.Body)
	switch fault, put := u.random.IntN(6), r.Method == http.MethodPut; {
	case fault == 0:
		w.WriteHeader(http.StatusInternalServerError)
	case fault == 1 && put:
		u.files[r.URL.Path] = sent[:len(sent)/2]
		panic(http.ErrAbortHandler)
	case fault == 2 && put: // it says 200, and keeps nothing
	case put:
		u.files[r.URL.Path] = sent
	case !held:
		w.WriteHeader(u.missing)
	default:
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		if fault == 1 {
			data = data[:len(data)/2]
		}
		_, _ = w.Write(data)
	}
}

func TestAnAcknowledgedFileStaysWholeInAnUnsoundServer(t *testing.T) {
	for seed, missing := range []int{http.StatusNotFound, http.StatusForbidden} {
		u := &unsound{random: rand.New(rand.NewPCG(uint64(seed), 1)), files: map[string][]byte{}, missing: missing}
		host := httptest.NewServer(u)
		t.Cleanup(host.Close)
		s, acknowledged := at(t, host.URL, ""), map[string][]byte{}
		s.(*store).missMemory = 0 // this server has no cache
		for step := range 400 {
			data := bytes.Repeat([]byte{byte(step % 20)}, 9000)
			if hash := sha256.Sum256(data); s.Put(t.Context(), hash, data) == nil {
				acknowledged["/"+hex.EncodeToString(hash[:])] = data
			}
			u.mu.Lock()
			for path, data := range acknowledged {
				if !bytes.Equal(u.files[path], data) {
					t.Errorf("after step %d an acknowledged file has %d bytes", step, len(u.files[path]))
				}
			}
			if u.mu.Unlock(); t.Failed() {
				return
			}
		}
		if len(acknowledged) != 20 {
			t.Errorf("only %d of 20 files were ever taken", len(acknowledged))
		}
	}
}

// slow is a medium that moves a byte in each pause, and heeds no context.
type slow struct {
	pause time.Duration
	held  []byte
	mu    sync.Mutex
	calls int
}

func (s *slow) write(_ context.Context, _ string, data []byte, moved func()) error {
	for range data {
		time.Sleep(s.pause)
		moved()
	}
	s.held = data
	return nil
}

func (s *slow) open(context.Context, string) (io.ReadCloser, error) {
	s.mu.Lock()
	s.calls++
	s.mu.Unlock()
	time.Sleep(s.pause)
	if s.held == nil {
		return nil, ErrMissing
	}
	return io.NopCloser(trickle{bytes.NewReader(s.held), s}), nil
}

func (*slow) mayReplace(error) bool { return false }

type trickle struct {
	data io.Reader
	*slow
}

func (r trickle) Read(p []byte) (int, error) {
	time.Sleep(r.pause)
	return r.data.Read(p[:1])
}

func TestOnlySilenceEndsACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &slow{pause: silenceLimit - time.Second}
		s := checked(m)
		must(t, s.Put(t.Context(), hash, []byte("input")))
		file, err := s.Get(t.Context(), hash)
		must(t, err)
		m.pause, m.calls = time.Hour, 0
		if _, err := io.ReadAll(file); !errors.Is(err, errSilent) {
			t.Errorf("a download that hangs gives %v", err)
		}
		for i := range 20 {
			if _, err := s.Get(t.Context(), Hash{byte(i / 2)}); !errors.Is(err, errSilent) {
				t.Errorf("a share that hangs gives %v", err)
			}
		}
		time.Sleep(2 * time.Hour)
		synctest.Wait()
		if m.calls != mostStuck-1 {
			t.Errorf("%d more calls were left waiting", m.calls)
		}
		m.pause = 0
		must(t, s.Put(t.Context(), hash, []byte("input")))
	})
}

// caching is a medium that repeats a miss for some time.
type caching struct {
	slow
	memory time.Duration
	until  time.Time
}

func (c *caching) open(ctx context.Context, name string) (io.ReadCloser, error) {
	if c.held == nil {
		c.until = time.Now().Add(c.memory)
	}
	if time.Now().Before(c.until) {
		return nil, ErrMissing
	}
	return c.slow.open(ctx, name)
}

func TestAPutOutlastsARememberedMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must(t, checked(&caching{memory: 30 * time.Second}).Put(t.Context(), hash, []byte("input")))
		if err := checked(&caching{memory: time.Hour}).Put(t.Context(), hash, []byte("input")); !errors.Is(err, ErrMissing) {
			t.Errorf("a file that is never given back gives %v", err)
		}
	})
}

func TestOnlyTheFoldersWritersGainOnTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	for folder, want := range map[fs.FileMode]fs.FileMode{0o700: 0o600, 0o755: 0o600, 0o770: 0o640, 0o775: 0o640, 0o777: 0o644} {
		dir := t.TempDir()
		must(t, os.Chmod(dir, folder))
		must(t, at(t, dir, "").Put(t.Context(), hash, []byte("input")))
		info, err := os.Stat(filepath.Join(dir, hex.EncodeToString(hash[:])))
		if must(t, err); info.Mode() != want {
			t.Errorf("in a folder of %v its mode is %v", folder, info.Mode())
		}
	}
}

func TestAFolderNeedsNoFlushThatItsShareLacks(t *testing.T) {
	for errno, excused := range map[syscall.Errno]bool{syscall.EINVAL: true, syscall.ENOTSUP: true, syscall.EIO: false} {
		if err := unlessUnsupported(&fs.PathError{Op: "sync", Err: errno}); (err == nil) != excused {
			t.Errorf("%v gives %v", errno, err)
		}
	}
}
