package client

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func FuzzAnAttachmentComesBackWholeUnderASafeName(f *testing.F) {
	for _, name := range []string{"crash-1", "", ".", "..", "../../x", `..\x`, "/etc/passwd", ".bashrc", "-rf", "a\x00\n$(b)", "a;base64,b", "%zz", strings.Repeat("é", 300)} {
		f.Add(name, []byte("\x00\xff"))
		f.Add(name, make([]byte, MaxAttachment))
	}
	f.Add("empty", []byte{})
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		forged := Evidence{URI: attachmentStart + name, SHA256: strings.Repeat("0", 64)}
		if _, err := attachmentIn("c", forged); !errors.Is(err, ErrBadAttachment) {
			t.Errorf("a forgery gave %v", err)
		}
		if safe := safeName(name); !filepath.IsLocal(safe) || strings.ContainsAny(safe, "/\\\x00\n$ ") || strings.ContainsAny(safe[:1], ".-") || len(safe) > 128 {
			t.Errorf("%q became %q", name, safe)
		}
		data = data[:min(len(data), MaxAttachment)]
		e, err := Attach(name, bytes.NewReader(data))
		a, readErr := attachmentIn("c", e)
		if err != nil || readErr != nil || len(e.URI) > maxURI || !bytes.Equal(a.Data, data) || !strings.HasSuffix(name, a.Name) {
			t.Errorf("got %q and %d bytes: %v, %v", a.Name, len(a.Data), err, readErr)
		}
		if listed := e.WithoutBytes(); !listed.IsAttachment() || !strings.HasSuffix(listed.URI, fmt.Sprint(beforeSize, len(data))) || strings.Contains(listed.URI, beforeBytes) {
			t.Errorf("a list would show %q", listed.URI)
		}
	})
}

func TestSaveReplacesNothingAndFollowsNoLink(t *testing.T) {
	dir, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = dir.Close() }()
	outside := filepath.Join(t.TempDir(), "target")
	if err := errors.Join(dir.WriteFile("file", []byte("mine"), 0o644), dir.Symlink(outside, "link"), dir.Mkdir("folder", 0o755)); err != nil {
		t.Fatal(err)
	}
	data := []byte("evil")
	for _, taken := range []string{"file", "link", "folder", "file"} {
		if name, err := (Attachment{Name: taken, Data: data}).Save(dir); err != nil || name != hashOf(data)[:12]+"-"+taken || !holds(dir, name, data) {
			t.Errorf("%s was saved as %s: %v", taken, name, err)
		}
	}
	if _, err := os.Lstat(outside); err == nil || !holds(dir, "file", []byte("mine")) {
		t.Error("it wrote through a link, or over a file")
	}
}

func TestASafeNameHasNoInvisibleLetter(t *testing.T) {
	if got := safeName("é\u115f\u1160\u3164\uffa0-1"); got != "é____-1" {
		t.Errorf("got %q", got)
	}
}

func TestAProxyThatRefusesALargeFileIsNamed(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<html>", http.StatusRequestEntityTooLarge)
	}))
	defer proxy.Close()
	if _, err := New(proxy.URL, "token").PutArtifact(t.Context(), []byte("input")); err == nil || !strings.Contains(err.Error(), "proxy") {
		t.Errorf("the error is %v", err)
	}
}
