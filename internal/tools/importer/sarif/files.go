package sarif

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxNesting bounds chains of base ids, archives, addresses and logical locations, and so ends any loop.
const maxNesting = 64

// A Rebase replaces the folder From with To at the start of locations. An empty
// From stands for the root of relative locations.
type Rebase struct {
	From, To string
	Optional bool // it need not match, since it is given for all of a project's reports
}

// rules are the user's roots, rebases and sites, and which of them have matched a location.
type rules struct {
	roots    []string
	rebases  []folder
	rebased  []bool
	sites    sites
	rooted   bool // a root has held a location
	unrooted bool // an absolute location has been left to the report's own root

	// nearby are roots as seen from where the import runs. A relative location starts at the root,
	// so these are not cut from it: a project often has a folder of its own name.
	nearby  []folder
	doubled string // one of those, with which a location starts
}

func newRules(options Options) *rules {
	r := &rules{rebased: make([]bool, len(options.Rebases)), sites: options.Sites}
	for _, root := range options.Roots {
		if root = normalPath(root); !relative(root) {
			r.roots = append(r.roots, root)
		} else if root != "" {
			r.nearby = append(r.nearby, folder{root, root})
		}
	}
	for i, rebase := range options.Rebases {
		r.rebased[i] = rebase.Optional
		r.rebases = append(r.rebases, folder{normalPath(rebase.From), normalPath(rebase.To)})
	}
	return r
}

// rebase applies the rule with the longest From that holds path, if there is one.
func (r *rules) rebase(path string) (string, bool) {
	for i, rule := range r.rebases {
		if _, ok := below(rule.path, path); ok {
			r.rebased[i] = true
		}
	}
	name, rest, ok := innermost(r.rebases, path)
	return join(name, rest), ok
}

// innermost finds the longest of the folders that holds path. Without one, rest is path.
func innermost(folders []folder, path string) (name, rest string, found bool) {
	rest, longest := path, -1
	for _, f := range folders {
		if inside, ok := below(f.path, path); ok && len(f.path) > longest {
			name, rest, longest = f.name, inside, len(f.path)
		}
	}
	return name, rest, longest >= 0
}

func (r *rules) fromRoot(path string) (string, bool) {
	if name, _, ok := innermost(r.nearby, path); ok {
		r.doubled = name
	}
	for _, root := range r.roots {
		if rest, ok := below(root, path); ok {
			r.rooted = true
			return rest, true
		}
	}
	return path, false
}

// A file is where an artifact lies.
type file struct {
	project string // "" if neither the user nor the report says
	path    string // from the project's root; absolute if no root explains it
	sha256  string
	// reported is the path as the report gives it, through its bases.
	reported string
}

// files finds the project and path of one run's artifacts.
type files struct {
	run       *run
	rules     *rules
	bases     *bases
	project   string   // of every file that lies in no checkout
	fixed     bool     // the project is the user's or an image, and no repository replaces it
	image     bool     // absolute paths are an image's own
	checkouts []folder // named for their repositories
	several   bool     // the run has more than one repository
	known     map[[2]string]file
}

func newFiles(r *run, project string, rules *rules) *files {
	image := r.image()
	all, unmapped := r.repositories()
	f := &files{
		run: r, rules: rules, bases: newBases(r), project: cmp.Or(project, image),
		image: image != "", several: len(all) > 1, known: map[[2]string]file{},
	}
	f.fixed = f.project != ""
	if len(all) == 1 {
		f.project = cmp.Or(f.project, all[0])
	} else if len(unmapped) == 1 {
		f.project = cmp.Or(f.project, unmapped[0])
	}
	for _, repository := range r.VersionControlProvenance {
		if repository.MappedTo == nil {
			continue
		}
		// A base that cannot be resolved is reported by each result that uses it.
		if path, err := f.bases.path(*repository.MappedTo); err == nil {
			f.checkouts = append(f.checkouts, folder{path, repositoryName(repository.RepositoryURI)})
		}
	}
	if f.fixed && f.several {
		f.adoptCheckouts(len(unmapped) > 0)
	}
	return f
}

// adoptCheckouts makes the given project of one checkout and its submodules, so that paths are
// the same whether or not a report lists those. Checkouts beside it keep their repositories' names.
func (f *files) adoptCheckouts(someUnmapped bool) {
	var paths []string
	for _, checkout := range f.checkouts {
		paths = append(paths, checkout.path)
	}
	own := slices.IndexFunc(f.checkouts, func(c folder) bool { return c.name == f.project || strings.EqualFold(baseOf(c.name), f.project) })
	if own < 0 && !someUnmapped {
		own = slices.Index(paths, outermost(paths))
	}
	root := f.bases.root
	if own >= 0 {
		root = paths[own]
	}
	f.checkouts = slices.DeleteFunc(f.checkouts, func(c folder) bool {
		_, inside := below(root, c.path)
		if strings.HasPrefix(c.path, "%") { // a base whose place the report withholds
			return inside && root != ""
		}
		return inside || own < 0 && relative(c.path)
	})
	if own >= 0 {
		f.checkouts = append(f.checkouts, folder{root, f.project})
	}
}

func baseOf(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

// find resolves a location. A member of an archive is written ARCHIVE!/MEMBER.
// The path is "" if the location names no file.
func (f *files) find(loc artifactLocation) (file, error) {
	var members, sha256 string
	if given(loc.Index) && (loc.URI == "" || *loc.Index < len(f.run.Artifacts)) {
		listed, err := f.artifact(*loc.Index)
		if err != nil {
			return file{}, err
		}
		sha256 = strings.ToLower(listed.Hashes["sha-256"])
		if loc.URI == "" || given(listed.ParentIndex) {
			if loc, members, err = f.container(listed); err != nil {
				return file{}, err
			}
		}
	}
	if loc.URI == "" && loc.URIBaseID == "" {
		return file{project: f.project, path: members, reported: members}, nil
	}
	key := [2]string{loc.URI, loc.URIBaseID}
	found, ok := f.known[key]
	if !ok {
		path, err := f.bases.path(loc)
		if err != nil {
			return file{}, err
		}
		found = f.locate(path)
		found.path = f.rules.sites.place(found.path)
		if found.reported, err = f.bases.inRun().path(loc); err != nil {
			return file{}, err
		}
		f.known[key] = found
	}
	return file{found.project, cmp.Or(found.path, ".") + members, sha256, found.reported + members}, nil
}

// locate asks the user's rules first, and then the report.
func (f *files) locate(path string) file {
	repository, inCheckout, mapped := innermost(f.checkouts, path)
	found := file{project: f.project}
	if !f.fixed {
		found.project = cmp.Or(repository, f.project)
	}
	path, rebased := f.rules.rebase(path)
	fromRoot, rooted := f.rules.fromRoot(path)
	switch {
	case rooted && (rebased || f.fixed || !f.several || !mapped):
		found.path = fromRoot
	case rebased && relative(path):
		found.path = path
	case mapped && !rebased && f.several && repository != found.project:
		found.path = join(repository, inCheckout)
	case mapped && !rebased:
		found.path = inCheckout
	case remote(path):
		found.path = fromAddress(found.project, path)
	case absolute(path):
		f.rules.unrooted = true
		if found.path, rooted = f.bases.explain(path); !rooted && f.image {
			found.path = path[1:]
		}
	default:
		found.path = path
	}
	return found
}

// fromAddress drops the project's own address from the start of a remote path.
func fromAddress(project, path string) string {
	_, address, _ := strings.Cut(path, "://")
	if n := len(project); n > 0 && len(address) > n && address[n] == '/' && strings.EqualFold(address[:n], project) {
		return address[n+1:]
	}
	return path
}

func (f *files) artifact(index int) (*artifact, error) {
	if index >= len(f.run.Artifacts) {
		return nil, fmt.Errorf("artifact index %d is out of range: the run has %d", index, len(f.run.Artifacts))
	}
	return &f.run.Artifacts[index], f.run.Artifacts[index].err
}

// container returns the top-level file that holds a, and the way to a inside it.
func (f *files) container(a *artifact) (top artifactLocation, members string, err error) {
	for range maxNesting {
		switch {
		case !given(a.ParentIndex):
			return a.Location, members, nil
		case a.Location.URI == "":
			members = "!" + span("byte", a.Offset, a.Length) + members
		default:
			members = "!/" + strings.TrimPrefix(f.rules.sites.place(normalPath(a.Location.URI)), "/") + members
		}
		if a, err = f.artifact(*a.ParentIndex); err != nil {
			return top, "", err
		}
	}
	return top, "", fmt.Errorf("the parentIndex of artifact %q leads in a loop", a.Location.URI)
}
