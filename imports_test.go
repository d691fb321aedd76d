// Package echomem_test holds the rules for the whole tree: which package may import which, and that links resolve.
package echomem_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "tallowreach.example/echomem/"

// layers is the data's way through the code. A package, with those in its
// folder, imports only from earlier layers.
var layers = [][]string{
	{"internal/artifacts", "internal/backoff", "internal/cache", "internal/logqueue", "internal/progress"},
	{"claim", "internal/disk", "internal/hashtable", "internal/httpserver", "internal/hugepages", "internal/pattern", "internal/pause", "internal/release", "internal/severity", "internal/terminal"},
	{"internal/pack"},
	{"client", "internal/identity", "internal/lineage", "internal/reconcile", "internal/index", "internal/blocklog", "internal/pasted"},
	{"internal/counting", "internal/sigtables", "internal/manifest", "internal/similar"},
	{"internal/store", "internal/migrate"},
	{"internal/query"},
	{"internal/retention", "internal/proof"},
	{"internal/mesh"},
	{"internal/publish"},
	{"internal/guest", "internal/web"},
	{"internal/api"},
	{"internal/node"},
	{"internal/cluster"},
	{"internal/tools"},
	{"cmd", "test", "bench", "journal"},
}

// bans are the rules that an order cannot express. Among packages, "" stands for all.
var bans = []struct {
	packages, except, imports []string
	reason                    string
}{
	{
		packages: []string{""}, imports: []string{"C"},
		reason: "releases are static and built without a C compiler",
	},
	{
		packages: []string{""}, except: []string{"claim/sig", "internal/identity/tls.go", "test"},
		imports: []string{"crypto/ed25519", "github.com/oasisprotocol", "github.com/hdevalence", "filippo.io/edwards25519"},
		reason:  "every node must accept exactly the same signatures, so there is one verifier",
	},
	{
		packages: []string{"claim", "internal/pack", "internal/lineage", "internal/reconcile"}, except: []string{"claim/sig/comb/gen"},
		imports: []string{"net", "os"},
		reason:  "validity, counts and reconciliation depend on their inputs alone",
	},
	{
		packages: []string{"internal/tools"}, except: []string{"internal/tools/load", "internal/tools/demo"},
		imports: []string{module + "internal/store", module + "internal/mesh", module + "internal/api", module + "internal/node"},
		reason:  "tools go through the HTTP API, and hold no second copy of the logic",
	},
	{
		packages: []string{"claim", "client", "cmd", "internal"}, imports: []string{"encoding/json"},
		except: []string{
			// These only name RawMessage, which the client exports and the MCP SDK takes.
			"client/publish.go", "internal/tools/importer/publish.go", "internal/tools/mcp/spelling.go",
			// These may write invalid UTF-8, which only encoding/json spells as the escape \ufffd.
			"internal/terminal/text.go", "internal/tools/notify/state.go",
		},
		reason: "the product's JSON library is go-json-experiment/json, whose package v1 has the standard library's defaults",
	},
	{
		packages: []string{"client", "claim"}, imports: []string{module + "internal"},
		reason: "other programs import these",
	},
	{
		packages: []string{"test"}, imports: []string{module + "claim", module + "client", module + "internal"},
		reason: "a check that shared the product's code would share its mistakes",
	},
}

func within(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool {
		return root == "" || path == root || strings.HasPrefix(path, root+"/")
	})
}

// placeOf returns the entry of layers that holds path, and its layer.
func placeOf(path string) (root string, layer int) {
	for layer, roots := range layers {
		for _, root := range roots {
			if within(path, root) {
				return root, layer
			}
		}
	}
	return "", -1
}

// sourceImports maps each Go file that is not a test to its imports.
func sourceImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name := entry.Name(); entry.IsDir() && path != "." && (name[0] == '.' || name == "testdata" || name == "node_modules") {
			return filepath.SkipDir
		}
		if filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			imports[path] = append(imports[path], imported)
		}
		return nil
	})
	if err != nil || len(imports) == 0 {
		t.Fatalf("read %d files: %v", len(imports), err)
	}
	return imports
}

func TestPackagesImportOnlyEarlierLayers(t *testing.T) {
	for file, imports := range sourceImports(t) {
		root, layer := placeOf(file)
		if layer < 0 {
			t.Errorf("%s is in no layer: give its package a place in imports_test.go", file)
			continue
		}
		for _, imported := range imports {
			if path, ours := strings.CutPrefix(imported, module); ours && !within(path, root) {
				if _, theirs := placeOf(path); theirs >= layer {
					t.Errorf("%s imports %s, which is not in an earlier layer", file, path)
				}
			}
		}
	}
}

func TestBannedImports(t *testing.T) {
	for file, imports := range sourceImports(t) {
		for _, ban := range bans {
			for _, imported := range imports {
				if within(file, ban.packages...) && !within(file, ban.except...) && within(imported, ban.imports...) {
					t.Errorf("%s imports %s, but %s", file, imported, ban.reason)
				}
			}
		}
	}
}
