package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/tools/backup"
)

func TestAnExportToALinkReplacesTheLinkedFile(t *testing.T) {
	b, dir := newBackedUp(t), t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "disk"), 0o700))
	for name, write := range map[string]func(path, text string) error{
		"lab": func(path, _ string) error {
			_, err := backup.ExportFile(t.Context(), b.node, path, func(int64, int64) {}, func(string) {})
			return err
		},
		"proof": func(path, text string) error { return writeProof(path, []byte(text)) },
	} {
		link, file := filepath.Join(dir, name), filepath.Join(dir, "disk", name)
		must(t, os.Symlink(filepath.Join("disk", name), link))
		for _, when := range []string{"with no file yet", "with one"} {
			id := b.observe(1, time.Now())[0]
			must(t, write(link, id))
			content, _ := os.ReadFile(file)
			if _, err := os.Readlink(link); err != nil || !strings.Contains(string(content), id) {
				t.Errorf("%s, %s: the link gives %v, and its file lacks the last claim", name, when, err)
			}
			if name == "proof" { // which replaces nothing but a proof or an empty file
				must(t, os.Truncate(file, 0))
			}
		}
	}
}
