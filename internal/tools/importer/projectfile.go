package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tallowreach.example/echomem/internal/tools/importer/sarif"
)

// ProjectFileName is the file in a project's root that has the flags which shape subjects, so that all agents give the same.
const ProjectFileName = "echomem.toml"

const maxProjectFile = 1 << 20

// projectFile has the keys of that file, which are named as the flags are.
type projectFile struct {
	Project string   `toml:"project"`
	Own     []string `toml:"own"`
	Library []string `toml:"library"`
	Rebase  []string `toml:"rebase"`
	Site    []string `toml:"site"`
}

// FindProjectRoot returns the nearest folder, from dir upwards, that has a project's file, or "". It does not leave a Git checkout.
// Outside any, a file above dir may be anybody's, and so is in doubt.
func FindProjectRoot(dir string) (root string, inDoubt bool) {
	has := func(dir, name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	if has(dir, ProjectFileName) {
		return dir, false
	}
	for !has(dir, ".git") {
		if filepath.Dir(dir) == dir {
			return root, root != ""
		} else if dir = filepath.Dir(dir); root == "" && has(dir, ProjectFileName) {
			root = dir
		}
	}
	return root, false
}

// ReadProjectFile returns the options in a root's file, for Options.Shared, or nil if it has none.
func ReadProjectFile[F io.ReadCloser](root string, open func(path string) (F, error)) (*Options, error) {
	path := filepath.Join(root, ProjectFileName)
	file, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	options, err := parseProjectFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return options, nil
}

func parseProjectFile(file io.Reader) (*Options, error) {
	text, err := io.ReadAll(io.LimitReader(inUTF8(file), maxProjectFile+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxProjectFile {
		return nil, errors.New("it is larger than the limit of 1 MiB")
	}
	var keys projectFile
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&keys); err != nil {
		return nil, withKeys(err)
	}
	options := &Options{Own: keys.Own, Library: keys.Library}
	if options.Project, err = sarif.ProjectName(keys.Project); err != nil {
		return nil, fmt.Errorf("project: %w", err)
	}
	for _, text := range keys.Rebase {
		rebase, err := ParseRebase(text)
		if err != nil {
			return nil, fmt.Errorf("rebase %q: %w", text, err)
		}
		rebase.Optional = true
		options.Rebases = append(options.Rebases, rebase)
	}
	for _, host := range keys.Site {
		site, err := sarif.SiteName(host)
		if err != nil {
			return nil, fmt.Errorf("site %q: %w", host, err)
		}
		options.Sites = append(options.Sites, site)
	}
	return options, nil
}

// withKeys adds to a decoder's error its line, and what the file may hold.
func withKeys(err error) error {
	const keys = `the keys are project = "NAME", and the lists own, library, rebase and site, as in own = ["src"]`
	if at, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := at.Position()
		return fmt.Errorf("line %d: %w; %s", line, at, keys)
	}
	return fmt.Errorf("%w; %s", err, keys)
}

// ParseRebase reads FROM=TO.
func ParseRebase(text string) (sarif.Rebase, error) {
	from, to, ok := strings.Cut(text, "=")
	if !ok {
		return sarif.Rebase{}, errors.New("write it as FROM=TO")
	}
	return sarif.Rebase{From: from, To: to}, nil
}

// checkShared refuses a report or a log whose subjects depend on a file that is in doubt.
func (o Options) checkShared() error {
	if o.Shared == nil || o.Shared.DoubtedRoot == "" {
		return nil
	}
	return fmt.Errorf("%s is above the working folder and in no Git checkout, so it may be another project's; give --root %s to use it, or --root . to do without",
		filepath.Join(o.Shared.DoubtedRoot, ProjectFileName), o.Shared.DoubtedRoot)
}

// withShared fills in, from the project's file, each option that the user has not given.
func (o Options) withShared() Options {
	if o.Shared == nil {
		return o
	}
	o.projectIsShared = o.Project == "" && o.Shared.Project != ""
	o.Project = cmp.Or(o.Project, o.Shared.Project)
	o.Own, o.Library = givenOr(o.Own, o.Shared.Own), givenOr(o.Library, o.Shared.Library)
	o.Rebases, o.Sites = givenOr(o.Rebases, o.Shared.Rebases), givenOr(o.Sites, o.Shared.Sites)
	if len(o.Roots) == 0 {
		o.Roots, o.HasFile = o.Shared.Roots, o.Shared.HasFile
	}
	return o
}

func givenOr[T any](given, shared []T) []T {
	if len(given) > 0 {
		return given
	}
	return shared
}
