package mcp

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/client"
)

func checkout(t *testing.T) string {
	dir := t.TempDir()
	var err error
	for _, name := range []string{".env", ".git/hooks/hook.c", "runs/1.log", "src/a.c"} {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600))
	}
	for link, target := range map[string]string{
		"input": ".env", "twice": "input", "runs/up": "../.env", "hooks": ".git/hooks", "dangling": ".git/new", "loop": "loop",
		"out": "..", "absolute": filepath.Join(dir, ".env"), "latest": "all/1.log", "all": "runs",
	} {
		err = errors.Join(err, os.Symlink(target, filepath.Join(dir, link)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestWithNoFolderNoFileIsTouched(t *testing.T) {
	dir := checkout(t)
	t.Chdir(dir)
	var none workspace
	_, attached := (&server{files: none}).attach(t.Context(), nil, []string{"runs/1.log"})
	_, saved := none.save(client.Attachment{Name: "f"}, "runs")
	if !errors.Is(attached, errNoWorkspace) || !errors.Is(saved, errNoWorkspace) || none.filesBelow(dir)("a.c") {
		t.Errorf("attaching gives %v, and saving %v", attached, saved)
	}
}

func TestALinkLeadsToNothingHidden(t *testing.T) {
	w := workspace(checkout(t))
	for _, path := range []string{"input", "twice", "runs/up", "all/up", "hooks/hook.c", "loop", "absolute", "out/" + filepath.Base(string(w)) + "/src/a.c"} {
		if _, err := (&server{files: w}).attach(t.Context(), nil, []string{path}); err == nil {
			t.Errorf("%s was attached", path)
		}
	}
	for _, dir := range []string{"hooks", "hooks/new", "dangling", "out", "."} {
		if path, err := w.save(client.Attachment{Name: "f"}, dir); err == nil {
			t.Errorf("%s was written", path)
		}
	}
	_, attached := (&server{files: w}).attach(t.Context(), nil, []string{"latest"})
	if _, saved := w.save(client.Attachment{Name: "f"}, "all/new/er"); attached != nil || saved != nil {
		t.Errorf("through a harmless link, attaching gives %v, and saving %v", attached, saved)
	}
}

func TestARootTellsOfNoFileThatIsHiddenOrOutside(t *testing.T) {
	dir := checkout(t)
	w := workspace(dir)
	for _, root := range []string{checkout(t), dir + "/.git", dir + "/hooks", filepath.Dir(dir)} {
		if has := w.filesBelow(root); has == nil || has("a.c") || has("hook.c") {
			t.Errorf("%s does not seem empty", root)
		}
	}
	if has := w.filesBelow(dir); !has("a.c") || has("hook.c") || has(".env") || !w.filesBelow(dir+"/src")("a.c") {
		t.Error("the folder does not show just its own files")
	}
}
