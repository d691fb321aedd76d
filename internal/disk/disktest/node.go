package disktest

import (
	"maps"
	"path/filepath"
	"slices"
)

// sectorSize is the unit in which an unsynced write survives or is lost.
const sectorSize = 512

// node is a file or a folder. Each has a visible state, a durable state, and
// the changes that lead from the second to the first.
type node struct {
	data, durableData []byte
	edits             []edit
	unlinked          bool

	entries, durableEntries map[string]*node // nil in a file
	links                   []link
}

// edit writes data at offset or, with no data, truncates to offset.
type edit struct {
	offset int64
	data   []byte
}

// link is an atomic change to a folder. Either name may be empty.
type link struct {
	remove, add string
	node        *node
}

func newFolder() *node {
	return &node{entries: map[string]*node{}, durableEntries: map[string]*node{}}
}

func (n *node) isFolder() bool { return n.entries != nil }

func (e edit) apply(data []byte) []byte {
	end := int(e.offset) + len(e.data)
	if end > len(data) {
		data = append(data, make([]byte, end-len(data))...)
	}
	if e.data == nil {
		return data[:end]
	}
	copy(data[e.offset:], e.data)
	return data
}

// applyTorn applies the sectors of e that survive. The length may survive
// without the bytes, which leaves zeros.
func (e edit) applyTorn(data []byte, survives func() bool) []byte {
	if end := e.offset + int64(len(e.data)); (e.data == nil || end > int64(len(data))) && survives() {
		data = edit{offset: end}.apply(data)
	}
	for len(e.data) > 0 {
		size := min(int64(len(e.data)), sectorSize-e.offset%sectorSize)
		if survives() {
			data = edit{e.offset, e.data[:size]}.apply(data)
		}
		e = edit{e.offset + size, e.data[size:]}
	}
	return data
}

func (l link) apply(entries map[string]*node) {
	delete(entries, l.remove)
	if l.add != "" {
		entries[l.add] = l.node
	}
}

func (n *node) edit(e edit) {
	n.data = e.apply(n.data)
	n.edits = append(n.edits, e)
}

func (n *node) relink(l link) {
	l.apply(n.entries)
	n.links = append(n.links, l)
}

func (n *node) sync() {
	for _, e := range n.edits {
		n.durableData = e.apply(n.durableData)
	}
	for _, l := range n.links {
		l.apply(n.durableEntries)
	}
	n.edits, n.links = nil, nil
}

// forgetWrites drops unsynced bytes from the changes but not from view.
func (n *node) forgetWrites() {
	n.edits = slices.DeleteFunc(n.edits, func(e edit) bool { return e.data != nil })
}

func (n *node) afterCrash(survives func() bool) *node {
	if !n.isFolder() {
		data := slices.Clone(n.durableData)
		for _, e := range n.edits {
			data = e.applyTorn(data, survives)
		}
		return &node{data: data, durableData: slices.Clone(data)}
	}
	entries := maps.Clone(n.durableEntries)
	for _, l := range n.links {
		if survives() {
			l.apply(entries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entries[name] = entries[name].afterCrash(survives)
	}
	return &node{entries: entries, durableEntries: maps.Clone(entries)}
}

// clone copies n with its unsynced changes. copies maps each node already
// copied to its copy, because one file may be reached in several ways.
func (n *node) clone(copies map[*node]*node) *node {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	c := &node{
		data: slices.Clone(n.data), durableData: slices.Clone(n.durableData), edits: slices.Clone(n.edits),
		entries: maps.Clone(n.entries), durableEntries: maps.Clone(n.durableEntries), links: slices.Clone(n.links),
	}
	copies[n] = c
	for _, entries := range []map[string]*node{c.entries, c.durableEntries} {
		for name, child := range entries {
			entries[name] = child.clone(copies)
		}
	}
	for i := range c.links {
		c.links[i].node = c.links[i].node.clone(copies)
	}
	return c
}

// walk visits the files at or beneath n, in order.
func (n *node) walk(path string, visit func(path string, file *node)) {
	if !n.isFolder() {
		visit(path, n)
	}
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].walk(filepath.Join(path, name), visit)
	}
}
