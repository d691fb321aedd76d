package backup

import (
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/client"
)

// name returns that by which a lab knows the folder, and has its drops wait for it. A rename keeps it, and a copy has its own.
func (f *Folder) name(lab string) (string, error) {
	mark, err := os.Stat(f.path(labPrefix + lab))
	if err != nil {
		return "", err
	}
	var dir unix.Stat_t
	err = unix.Stat(f.dir, &dir)
	return fmt.Sprintf("%x-%x", dir.Ino, mark.ModTime().UnixNano()), err
}

// announce tells the lab that a run has fixed its claims, or that they are saved.
func (f *Folder) announce(ctx context.Context, node *client.Client, lab, asOf string, saved bool) error {
	name, err := f.name(lab)
	if err == nil {
		_, err = node.NoteBackup(ctx, asOf, name, saved)
	}
	return err
}

// announceRestored has a lab that was restored from the folder expect a run into it, as if one had just begun. That ends no wait.
func (f *Folder) announceRestored(ctx context.Context, node *client.Client) error {
	start, err := node.With(client.Stale()).StartBackup(ctx)
	if client.TypeOf(err) == client.ProblemCatchingUp || err == nil && !slices.Contains(f.marks(), labPrefix+start.Lab) {
		return nil // the restore is whole all the same
	} else if err != nil {
		return err
	}
	return f.announce(ctx, node, start.Lab, start.AsOf, false)
}
