package mcp

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tallowreach.example/echomem/client"
)

// A workspace is the one folder whose files the tools may read and write. A model takes text from other
// agents, and may be talked into publishing ~/.ssh, or into writing there. So hidden files are left out too.
type workspace string

// open returns the folder, and a path as it is seen from there. The caller closes the folder.
func (w workspace) open(path string) (root *os.Root, name string, err error) {
	dir, err := filepath.Abs(string(w))
	name = filepath.Clean(path)
	if err == nil && filepath.IsAbs(path) {
		name, err = filepath.Rel(dir, path)
	}
	if err != nil {
		return nil, "", err
	}
	if strings.Contains("/"+filepath.ToSlash(name), "/.") {
		return nil, "", fmt.Errorf("%q must lie beneath %s, and not be hidden. Whoever runs you can choose that folder with `echomem mcp --files DIR`", path, dir)
	}
	root, err = os.OpenRoot(dir)
	return root, name, err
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
func (w workspace) attach(evidence []client.Evidence, paths []string) ([]client.Evidence, error) {
	for i, path := range paths {
		var attachment client.Evidence
		file, err := w.file(path)
		if err == nil {
			attachment, err = client.Attach(filepath.Base(path), file)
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
