// Package backup saves a lab's records and claims, and restores them. A [Folder] gains only what is new at each run.
// An export is all of them in one file.
//
// That file is JSON Lines: a header with the records, a line for each block with
// parents first, and a trailer that counts the blocks. A file cut short has no
// trailer, and so cannot pass for a whole one.
package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk"
)

const (
	formatName    = "echomem-export"
	formatVersion = 1
)

type header struct {
	Format  string    `json:"format"`
	Version int       `json:"version"`
	Node    string    `json:"node"`
	Time    time.Time `json:"time"`
	// Claims is about the number of blocks, for showing progress.
	Claims int64 `json:"claims"`
	// Horizon is the node's. Of older claims, the export holds only those that the policy keeps.
	Horizon *time.Time `json:"horizon,omitempty"`
	Vouched
	// Authority is the key that has signed the Records, in hex.
	Authority string   `json:"authority,omitempty"`
	Records   [][]byte `json:"records"`
}

func headerOf(s client.Status, vouched Vouched, records [][]byte) header {
	return header{
		Format: formatName, Version: formatVersion, Node: s.Node, Time: time.Now().UTC(), Claims: int64(s.Claims), Horizon: s.Horizon,
		Vouched: vouched, Authority: s.Authority, Records: records,
	}
}

type trailer struct {
	End struct {
		Blocks int64 `json:"blocks"`
	} `json:"end"`
}

// Progress is told how many of about total blocks are done.
type Progress func(done, total int64)

// Exported describes a finished export.
type Exported struct {
	Node    string `json:"node"`
	Records int    `json:"records"`
	Blocks  int64  `json:"blocks"`
	// Horizon is set if older claims may have expired.
	Horizon *time.Time `json:"horizon,omitempty"`
	Vouched
}

var errExpiredMeanwhile = errors.New("claims expired while it ran, and it may not have reached them. Export again")

// Export writes all that the node has accepted as it begins, or fails. Pending claims are left out.
func Export(ctx context.Context, node *client.Client, w io.Writer, progress Progress) (Exported, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return Exported{}, err
	}
	exported := Exported{Node: status.Node, Horizon: status.Horizon}
	// The rest of the header is read only once the node has begun to send, and so has fixed the blocks:
	// it then has the enrolment of every block's signer, and a horizon that accounts for all that is gone.
	begun := false
	begin := func() error {
		if begun {
			return nil
		}
		begun = true
		records, err := node.Records(ctx)
		if err != nil {
			return err
		}
		now, err := node.Status(ctx)
		if err != nil {
			return err
		}
		if exported.Refilled, err = refills(ctx, node); err != nil {
			return err
		}
		exported.Records, exported.Horizon = len(records), now.Horizon
		line, err := json.Marshal(headerOf(now, exported.Vouched, records))
		if len(records) > mostRecords || len(line) > mostHeaderBytes {
			return fmt.Errorf("%w; use `echomem backup`", errHeaderTooLarge)
		} else if err == nil {
			_, err = w.Write(append(line, '\n'))
		}
		return err
	}
	err = node.With(client.OnView(func(covered client.View) { exported.View = covered })).Export(ctx, writerFunc(func(lines []byte) (int, error) {
		if err := begin(); err != nil {
			return 0, err
		}
		exported.Blocks += int64(bytes.Count(lines, []byte("\n")))
		progress(exported.Blocks, int64(status.Claims))
		return w.Write(lines)
	}))
	if err != nil {
		// A reply that is cut short gives no reason.
		if now, statusErr := node.With(client.RetryFor(0)).Status(ctx); statusErr == nil && now.Expired > status.Expired {
			err = errors.Join(err, errExpiredMeanwhile)
		}
		return exported, err
	}
	if err := begin(); err != nil {
		return exported, err
	}
	var end trailer
	end.End.Blocks = exported.Blocks
	return exported, json.NewEncoder(w).Encode(end)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// ExportFile is Export to a file that appears only once it is whole and flushed, by Replace. It begins again if a drop has cut it short.
func ExportFile(ctx context.Context, node *client.Client, path string, progress Progress, note func(string)) (Exported, error) {
	for try := 1; ; try++ {
		if exported, err := exportFileOnce(ctx, node, path, progress, note); try == mostTries || !errors.Is(err, errExpiredMeanwhile) {
			return exported, err
		}
	}
}

func exportFileOnce(ctx context.Context, node *client.Client, path string, progress Progress, note func(string)) (Exported, error) {
	path, err := disk.FollowLinks(path)
	if err != nil {
		return Exported{}, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return Exported{}, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // fails once it has been renamed
	exported, err := Export(ctx, node, file, progress)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return exported, err
	}
	if !exists(path) {
		return exported, move(file.Name(), path)
	}
	return exported, Replace(ctx, file.Name(), path, note)
}
