package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/release"
)

// Init makes a lab in dir that is to run there and be thrown away, so its nodes need no Begin. It starts nothing.
func Init(dir string, plan Plan) (*Cluster, error) {
	members, err := plan.Members()
	if err != nil {
		return nil, err
	}
	c, err := Found(dir, members, identity.NewAuthority(), ByZones)
	if err != nil {
		return nil, err
	}
	return c, c.BeginInPlace()
}

// Found makes a lab in dir: the authority's key, a folder for each founder, and
// the manifest. Founders are on the roster from the start, so that none can
// mistake itself for the whole lab before it has met the others.
func Found(dir string, founders []Member, authority *identity.Authority, sites Sites) (*Cluster, error) {
	return found(dir, founders, authority, sites, identity.BundledFile)
}

// FoundAgain is Found with the authority of a lost lab. The new one accepts the old one's records and blocks.
func FoundAgain(dir string, founders []Member, authority *identity.Authority, sites Sites) (*Cluster, error) {
	return found(dir, founders, authority, sites, identity.RefoundedFile)
}

func found(dir string, founders []Member, authority *identity.Authority, sites Sites, recordsFile string) (*Cluster, error) {
	if !slices.ContainsFunc(founders, func(m Member) bool { return !m.Ephemeral }) {
		return nil, errors.New("a lab needs at least one node that is permanent")
	}
	for _, name := range []string{ManifestFile, AuthorityFile} {
		if err := checkAbsent(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	authority = authority.Founding()
	registry := identity.NewRegistry(authority.Public())
	bundles, records, err := newBundles(authority, founders, registry.View())
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir, Version: manifestVersion}
	for _, b := range bundles {
		n := b.describe(NodesDir)
		address, err := b.key.Address(n.Peer, n.Host())
		if err != nil {
			return nil, err
		}
		c.Nodes, records = append(c.Nodes, n), append(records, address)
	}
	level, err := authority.RaiseLevel(release.Level)
	if err != nil {
		return nil, err
	}
	if _, err := registry.Add(append(records, level)...); err != nil {
		return nil, err
	}
	if err := foundSites(authority, registry, sites); err != nil {
		return nil, err
	}
	manifest, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return nil, err
	}

	if err := writeBundles(filepath.Join(dir, NodesDir), bundles, registry, recordsFile); err != nil {
		return nil, err
	}
	for _, n := range c.Nodes {
		_ = os.Remove(node.UnstartedFile(c.NodeDir(n), n.Name)) // another lab's, if there is one
	}
	_ = os.Remove(filepath.Join(dir, AuthorityFile+foundedSuffix)) // another key's, if there is one
	if err := writeFile(filepath.Join(dir, AuthorityFile), authority.File()); err != nil {
		return nil, err
	}
	// The manifest comes last: where there is one, the lab is whole.
	return c, writeFile(filepath.Join(dir, ManifestFile), append(manifest, '\n'))
}
