// Package switches reads the lists of source edits, such as planted bugs, that lie beside the packages that they edit.
package switches

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"testing"
)

// Each calls use with every row of every testdata/NAME.jsonl under the module's internal folder,
// and with the folder of the row's package, from the module's root.
func Each[Row any](t testing.TB, root, name string, use func(dir string, row Row)) {
	t.Helper()
	module := os.DirFS(root)
	err := fs.WalkDir(module, "internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Base(file) != name+".jsonl" {
			return err
		}
		content, err := fs.ReadFile(module, file)
		for line := range bytes.Lines(content) {
			var row Row
			if err := json.Unmarshal(line, &row); err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			use(path.Dir(path.Dir(file)), row)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
