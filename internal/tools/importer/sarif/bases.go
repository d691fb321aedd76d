package sarif

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// rootName matches the names that tools give to the base of the sources.
var rootName = pattern.Lazy(`^%((SRC|SOURCES?|REPO|REPOSITORY|PROJECT|WORKSPACE|WORK|CHECKOUT)?[_-]?(ROOT|DIR|PATH|ROOTPATH|ROOTDIR)?|[PC]WD)%$`)

// A folder is a path that is written as name in a place.
type folder struct{ path, name string }

// bases resolves one run's base ids (SARIF §3.4.4), and knows which is the project's root.
type bases struct {
	defined map[string]artifactLocation
	// root is the root's path: absolute, or %NAME% if the report withholds it. It is "" if no base is the root.
	root string
	// others are the absolute bases, innermost first.
	others   []folder
	spelling spelling
}

// inRun returns the bases as they spell a path in a run's name.
func (b *bases) inRun() *bases {
	return &bases{defined: b.defined, root: b.root, spelling: spelling{remote: runRemote, local: runLocal}}
}

// newBases takes as the root the base with a root's name, or the only one there
// is. Of several such the outermost wins, if it holds the rest.
func newBases(r *run) *bases {
	b := &bases{defined: r.OriginalURIBaseIDs, spelling: normalSpelling}
	var all, named []string
	for _, id := range r.baseIDs() {
		base := b.defined[id]
		path, err := b.folder(id, maxNesting)
		if err != nil || base.URIBaseID != "" || remote(path) {
			continue // a loop is reported by each result that uses it
		}
		all = append(all, path)
		if rootName().MatchString(baseName(id)) {
			named = append(named, path)
		}
		if absolute(path) && !isPath(id) {
			b.others = append(b.others, folder{path, baseName(id)})
		}
	}
	slices.SortStableFunc(b.others, func(x, y folder) int { return len(y.path) - len(x.path) })
	if len(named) > 0 {
		b.root = outermost(named)
	} else if root := outermost(all); absolute(root) {
		b.root = root
	}
	return b
}

// outermost returns the path that holds all the others, or "".
func outermost(paths []string) string {
	if len(paths) == 0 {
		return ""
	}
	shortest := slices.MinFunc(paths, func(x, y string) int { return len(x) - len(y) })
	for _, path := range paths {
		if _, ok := below(shortest, path); !ok {
			return ""
		}
	}
	return shortest
}

// baseIDs lists every base that the run defines or uses, in order of name.
func (r *run) baseIDs() []string {
	ids := map[string]bool{}
	for id, base := range r.OriginalURIBaseIDs {
		ids[id], ids[base.URIBaseID] = true, true
	}
	for _, listed := range r.Artifacts {
		ids[listed.Location.URIBaseID] = true
	}
	for i := range r.Results {
		res, err := r.result(i)
		if err != nil {
			continue // which the result reports
		}
		ids[res.AnalysisTarget.URIBaseID] = true
		for j := range res.Locations {
			ids[res.Locations[j].PhysicalLocation.ArtifactLocation.URIBaseID] = true
		}
	}
	delete(ids, "")
	return slices.Sorted(maps.Keys(ids))
}

// isPath reports a base id that is no name, but the folder itself.
func isPath(id string) bool { return id == "." || strings.ContainsAny(id, `/\`) }

func baseName(id string) string {
	return "%" + normalSegment(strings.ToUpper(strings.Trim(id, "%"))) + "%"
}

// path follows a location's bases as far as the report defines them.
func (b *bases) path(loc artifactLocation) (string, error) {
	path, err := b.resolve(loc, maxNesting)
	if rest, ok := below(b.root, path); ok && strings.HasPrefix(b.root, "%") {
		return rest, err
	}
	return path, err
}

func (b *bases) folder(id string, depth int) (string, error) {
	base := b.defined[id]
	switch {
	case base.URI == "" && base.URIBaseID == "" && isPath(id):
		return b.spelling.path(id), nil
	case base.URI == "" && base.URIBaseID == "":
		return baseName(id), nil
	case depth == 0:
		return "", fmt.Errorf("uriBaseId %q leads in a loop", id)
	}
	return b.resolve(base, depth-1)
}

func (b *bases) resolve(loc artifactLocation, depth int) (string, error) {
	path := b.spelling.path(loc.URI)
	if loc.URIBaseID == "" || scheme().MatchString(loc.URI) || onWindows(path) {
		return path, nil
	}
	folder, err := b.folder(loc.URIBaseID, depth)
	// Bases join by concatenation (§3.14.14), but tools also give a whole path with a base that it does not need.
	if _, whole := below(folder, path); absolute(path) && (whole || relative(folder)) {
		return path, err
	}
	return join(folder, strings.TrimPrefix(path, "/")), err
}

// explain makes an absolute path relative to the root, or to another base by its name.
func (b *bases) explain(path string) (string, bool) {
	if rest, ok := below(b.root, path); ok {
		return rest, true
	}
	for _, other := range b.others {
		if rest, ok := below(other.path, path); ok {
			return join(other.name, rest), true
		}
	}
	return path, false
}
