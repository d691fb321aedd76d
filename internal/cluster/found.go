package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

// foundedSuffix, after the name of the authority's key, names the mark that its lab has been founded. A machine that is
// installed again knows nothing of that, so only the operator's own can refuse a second founding.
const foundedSuffix = ".founded"

// ErrFounded refuses a second founding that was not asked for as one.
var ErrFounded = errors.New("this lab has been founded before. If its disks are lost, restore a backup. To begin again without its claims, add --again")

// Begin lets empty disks begin the lab, through one node, and leaves a mark beside the authority's key.
func Begin(ctx context.Context, authorityFile string, through *client.Client, again bool) (client.Founded, error) {
	authority, err := identity.ReadAuthority(authorityFile)
	if err != nil {
		return client.Founded{}, err
	}
	mark := authorityFile + foundedSuffix
	_, err = os.Lstat(mark)
	marked := err == nil
	if marked && !again {
		return client.Founded{}, ErrFounded
	}
	done, err := through.Found(ctx, again, authority.SignFounding)
	switch {
	case client.TypeOf(err) == client.ProblemFounded:
		return done, ErrFounded
	case err != nil || marked:
		return done, err
	}
	if err := disk.WriteAtomic(disk.OS, mark, nil); err != nil {
		return done, fmt.Errorf("the lab is founded, but nothing beside the key says so: %w", err)
	}
	return done, nil
}

// OnLoopback reports whether every node is at a loopback address, so that the lab cannot leave this machine.
func (c *Cluster) OnLoopback() bool { return len(c.where(isLoopback)) == len(c.Nodes) }

// BeginInPlace stands for Begin at the first start of each founder, if that is in the folder where it was made.
func (c *Cluster) BeginInPlace() error {
	files := map[string][]byte{}
	for _, n := range c.Nodes {
		files[n.Name] = nil
	}
	first := c.Nodes[0]
	return writeFiles(filepath.Dir(node.UnstartedFile(c.NodeDir(first), first.Name)), files)
}

// awaitRestoreFile, in a lab's folder, says that it stands for a lost one.
const awaitRestoreFile = "await-restore"

// AwaitRestore marks a lab that is made again, which FoundOnce must leave alone.
func (c *Cluster) AwaitRestore() error {
	return writeFile(filepath.Join(c.Dir, awaitRestoreFile), nil)
}

// FoundOnce founds a new lab through a node that has been started, unless it has been founded, or its key is not in its folder.
func (c *Cluster) FoundOnce(ctx context.Context, through Node) error {
	if _, err := os.Lstat(filepath.Join(c.Dir, awaitRestoreFile)); !errors.Is(err, os.ErrNotExist) || len(through.Agents) == 0 {
		return nil
	}
	_, err := Begin(ctx, filepath.Join(c.Dir, AuthorityFile), through.Client(0), false)
	if errors.Is(err, ErrFounded) || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
