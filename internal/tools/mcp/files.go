package mcp

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer"
)

// A workspace is the one folder whose files the tools may read and write. A model takes text from other
// agents, and may be talked into publishing ~/.ssh, or into writing there. So hidden files are left out too.
// The empty workspace has no file.
type workspace string

var errNoWorkspace = errors.New("this server may touch no file. Whoever runs you can allow a folder with `echomem mcp --files DIR`")

// open returns the folder, and where a path leads as seen from there. The caller closes the folder.
func (w workspace) open(path string) (root *os.Root, name string, err error) {
	if w == "" {
		return nil, "", errNoWorkspace
	}
	dir, err := filepath.Abs(string(w))
	name = filepath.Clean(path)
	if err == nil && filepath.IsAbs(path) {
		name, err = filepath.Rel(dir, path)
	}
	if err == nil {
		root, err = os.OpenRoot(dir)
	}
	if err != nil {
		return nil, "", err
	}
	const mostLinks = 40
	for links := 0; links <= mostLinks && !isHidden(name); links++ {
		followed, linked := followFirstLink(root, name)
		if !linked {
			return root, name, nil
		}
		name = followed
	}
	_ = root.Close()
	return nil, "", w.refuse(path)
}

func (w workspace) refuse(path string) error {
	return fmt.Errorf("%q must lead beneath %s, and to nothing hidden. Whoever runs you can choose that folder with `echomem mcp --files DIR`", path, w)
}

// isHidden takes a clean path. One that leads out of its folder counts as hidden.
func isHidden(name string) bool {
	return !filepath.IsLocal(name) || name != "." && strings.Contains("/"+filepath.ToSlash(name), "/.")
}

// followFirstLink replaces the first symbolic link in a path, if it has one, with its target.
func followFirstLink(root *os.Root, name string) (followed string, linked bool) {
	parts := strings.Split(name, string(filepath.Separator))
	for i := range parts {
		// Any other part gives an error, as does one that cannot be opened either.
		if target, err := root.Readlink(filepath.Join(parts[:i+1]...)); err == nil {
			if parts[i] = target; filepath.IsAbs(target) {
				parts = parts[i:]
			}
			return filepath.Join(parts...), true
		}
	}
	return name, false
}

// filesBelow is importer.FilesBelow for a folder that the tools may read. Any other seems empty, so a report that only its files could confirm is refused.
func (w workspace) filesBelow(dir string) func(name string) bool {
	root, name, err := w.open(dir)
	if err != nil {
		return func(string) bool { return false }
	}
	defer func() { _ = root.Close() }()
	return importer.FilesBelow(filepath.Join(root.Name(), name), isHidden)
}

// projectOptions reads the project's file in a root, or in the workspace if there is no root that the tools may read.
func (w workspace) projectOptions(dir string) (*importer.Options, error) {
	root, name, err := w.open(dir)
	if err == nil {
		defer func() { _ = root.Close() }()
		_, err = root.Stat(name)
	}
	if err != nil && dir != "" {
		return w.projectOptions("")
	} else if err != nil {
		return nil, nil
	}
	shared, err := importer.ReadProjectFile(name, w.file)
	if shared != nil {
		shared.Roots, shared.HasFile = []string{filepath.Join(root.Name(), name)}, w.filesBelow(name)
	}
	return shared, err
}

// file opens a regular file. A pipe might never end.
func (w workspace) file(path string) (*os.File, error) {
	root, name, err := w.open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	if info, err := root.Stat(name); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%q is not a regular file", path)
	}
	return root.Open(name)
}

// attach adds some files to a request's evidence.
func (s *server) attach(ctx context.Context, evidence []client.Evidence, paths []string) ([]client.Evidence, error) {
	for i, path := range paths {
		var attachment client.Evidence
		file, err := s.files.file(path)
		if err == nil {
			attachment, err = s.node.Attach(ctx, filepath.Base(path), file)
			_ = file.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("attach[%d]: %w", i, err)
		}
		evidence = append(evidence, attachment)
	}
	return evidence, nil
}

// save writes an attachment into a folder, which it makes if need be.
func (w workspace) save(a client.Attachment, dir string) (path string, err error) {
	root, name, err := w.open(dir)
	if err != nil {
		return "", err
	}
	defer func() { _ = root.Close() }()
	if name == "." { // where a file such as Makefile would be run
		return "", w.refuse(dir)
	}
	if err := root.MkdirAll(name, 0o755); err != nil {
		return "", err
	}
	folder, err := root.OpenRoot(name)
	if err != nil {
		return "", err
	}
	saved, err := a.Save(folder)
	return filepath.Join(root.Name(), name, saved), errors.Join(err, folder.Close())
}
