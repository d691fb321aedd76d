package artifacts

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var hash = sha256.Sum256([]byte("input"))

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func at(t *testing.T, place, dir string) Store {
	t.Helper()
	s, err := At(place, dir)
	must(t, err)
	return s
}

// fileServer keeps what is put under /files by a user with the password "secret", and redirects all else to there.
func fileServer(t *testing.T) (host string) {
	var files sync.Map
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, held := files.Load(r.URL.Path)
		switch _, password, _ := r.BasicAuth(); {
		case password != "secret":
			w.WriteHeader(http.StatusForbidden)
		case !strings.HasPrefix(r.URL.Path, "/files/"):
			http.Redirect(w, r, "/files"+r.URL.Path, http.StatusTemporaryRedirect)
		case r.Method == http.MethodPut:
			body, _ := io.ReadAll(r.Body)
			files.Store(r.URL.Path, body)
		case held:
			_, _ = w.Write(data.([]byte))
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

func TestAPutMendsAnAlteredFile(t *testing.T) {
	for _, place := range []string{".", t.TempDir(), "http://lab:secret@" + fileServer(t) + "/files/"} {
		s := at(t, place, t.TempDir())
		if _, err := s.Get(t.Context(), hash); !errors.Is(err, ErrMissing) {
			t.Errorf("%s at first gives %v", place, err)
		}
		must(t, s.(*store).write(t.Context(), hex.EncodeToString(hash[:]), []byte("altered"), func() {}))
		must(t, s.Put(t.Context(), hash, []byte("input")))
		file, err := s.Get(t.Context(), hash)
		must(t, err)
		data, err := io.ReadAll(file)
		if must(t, errors.Join(err, file.Close())); string(data) != "input" {
			t.Errorf("%s gives %q", place, data)
		}
	}
}

func TestAStoreThatCannotBeUsedDoesNotSeemEmptyOrShowItsPassword(t *testing.T) {
	host := fileServer(t)
	for _, place := range []string{"unmounted", "http://lab:secretive@" + host + "/files", "http://lab:secret@" + host, "https://secret@" + host + "/?secret"} {
		s := at(t, place, t.TempDir())
		_, err := s.Get(t.Context(), hash)
		for _, err := range []error{err, s.Put(t.Context(), hash, nil)} {
			if err == nil || errors.Is(err, ErrMissing) || strings.Contains(err.Error(), "secret") {
				t.Errorf("%s gives %v", place, err)
			}
		}
	}
	for _, place := range []string{"s3://bucket", "http://", "http://a:secret@[x"} {
		if _, err := At(place, ""); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", place, err)
		}
	}
}

func TestAFolderFollowsNoLink(t *testing.T) {
	dir, key := t.TempDir(), filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(key, []byte("key"), 0o600))
	must(t, os.Symlink(key, filepath.Join(dir, hex.EncodeToString(hash[:]))))
	s := at(t, dir, "")
	if _, err := s.Get(t.Context(), hash); !errors.Is(err, ErrMissing) {
		t.Errorf("a link gives %v", err)
	}
	must(t, s.Put(t.Context(), hash, []byte("input")))
	if held, err := os.ReadFile(key); string(held) != "key" {
		t.Errorf("the linked file has %q, %v", held, err)
	}
}
