package backup

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/client"
)

// name returns that by which a lab knows the folder, and keeps backdated claims for it. A rename keeps it, and a copy has its own.
func (f *Folder) name(lab string) (string, error) {
	mark, err := os.Stat(f.path(labPrefix + lab))
	if err != nil {
		return "", err
	}
	var dir unix.Stat_t
	err = unix.Stat(f.dir, &dir)
	return fmt.Sprintf("%x-%x", dir.Ino, mark.ModTime().UnixNano()), err
}

// announce tells the lab that the last pass has fixed its claims, or that they are saved. A node of an earlier release takes no such word.
func (r *run) announce(ctx context.Context, lab string, saved bool) error {
	name, err := r.folder.name(lab)
	if err == nil {
		_, err = r.node.NoteBackup(ctx, r.asOf, name, saved)
	}
	if client.StatusCode(err) == http.StatusNotFound {
		return nil
	}
	return err
}
