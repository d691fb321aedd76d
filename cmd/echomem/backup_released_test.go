package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/tools/backup"
)

// eachRecordedBackup runs a test on each folder that record-release.sh made.
func eachRecordedBackup(t *testing.T, test func(t *testing.T, recording string)) {
	for _, commit := range []string{"de97a1f", "4fc47e43", "5da41bdf"} {
		t.Run(commit, func(t *testing.T) { test(t, "../../internal/tools/backup/testdata/"+commit) })
	}
}

// newRecorded returns an empty lab under the recorded authority, a copy of the recording, and the recorded lab's last status.
func newRecorded(t *testing.T, recording string) (b *backedUp, dir string, was client.Status) {
	dir = t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(recording)))
	status, err := os.ReadFile(filepath.Join(dir, "status.json"))
	must(t, err)
	must(t, json.Unmarshal(status, &was))
	must(t, os.Chmod(filepath.Join(dir, "authority.key"), 0o600))
	authority, err := identity.ReadAuthority(filepath.Join(dir, "authority.key"))
	must(t, err)
	b = backedUpUnder(t, authority)
	b.dir = filepath.Join(dir, "backups")
	return b, dir, was
}

func TestAReleasesBackupIsCheckedRestoredAndAddedTo(t *testing.T) {
	eachRecordedBackup(t, checkRestoreAndAddTo)
}

func checkRestoreAndAddTo(t *testing.T, recording string) {
	b, _, was := newRecorded(t, recording)
	if checked, err := b.sound().Check(t.Context(), noProgress); err != nil || checked.Snapshots != 3 {
		t.Fatalf("%+v: %v", checked, err)
	}
	if r := b.restore(b.sound(), true); !r.Whole || b.status().ClaimsDigest != was.ClaimsDigest || b.status().Policy == nil {
		t.Fatalf("it restored %+v, to %+v", r, b.status())
	}
	b.retain("--all")
	b.observe(1, time.Now())
	if added := b.add(); added.Lost || added.New != 1 || added.Claims != was.Claims+1 {
		t.Errorf("it added %+v", added)
	}
	if r := b.restore(b.sound(), false); !r.Whole || r.Accepted != 23 {
		t.Errorf("with those that had expired, it restored %+v", r)
	}
}

func TestAReleasesExportIsRestoredAndReplaced(t *testing.T) {
	eachRecordedBackup(t, restoreAndReplaceExport)
}

func restoreAndReplaceExport(t *testing.T, recording string) {
	b, dir, was := newRecorded(t, recording)
	path := filepath.Join(dir, "export")
	must(t, backup.Covers(t.Context(), path, path))
	content, err := os.ReadFile(path)
	must(t, err)
	if r, err := backup.Restore(t.Context(), b.node, bytes.NewReader(content), noProgress, nil); err != nil || b.status().ClaimsDigest != was.ClaimsDigest {
		t.Fatalf("it restored %+v: %v", r, err)
	}
	_, err = backup.ExportFile(t.Context(), b.node, path, noProgress, func(note string) { t.Error(note) })
	must(t, err)
}
