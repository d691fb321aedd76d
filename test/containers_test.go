//go:build linux

package test

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// changeTimes lists all that is in a folder, with when each was last changed.
func changeTimes(t *testing.T, dir string) (list string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			list += fmt.Sprintln(path, info.ModTime())
		}
		return err
	}))
	return list
}

func TestANodeWithDataApartOnlyReadsItsBundle(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2, Init: []string{"--no-found"}})
	data, before := filepath.Join(l.Dir, "volume"), changeTimes(t, l.NodeDir(0))
	l.Start(1)
	l.Serve = []string{"--data", data}
	l.Start(0)
	wantUnfounded(t, l, 0, 1)
	a, stranger := agentOf(t, l, 0, 0), agentOf(t, l, 0, 0)
	stranger.Token = ""
	same(t, "/readyz while it refuses reads", stranger.try(http.MethodGet, "/readyz", nil, nil).Code, http.StatusServiceUnavailable)
	l.Found(1)
	awaitWhole(l)
	same(t, "/readyz once it answers", stranger.try(http.MethodGet, "/readyz", nil, nil).Code, http.StatusOK)
	stored := a.observeMany("s", 1)
	l.Revoke(l.Nodes[0].Agents[1].Name, 0)

	l.Kill(0, 1)
	l.Start(0)
	l.Await("holding its claim", func(s httpapi.Status) bool { return s.Claims == 1 }, 0)
	same(t, "a revoked agent's publish", agentOf(t, l, 0, 1).try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusForbidden)
	token := filepath.Join(l.Dir, "token")
	must(t, os.WriteFile(token, []byte(a.Token+"\n"), 0o600))
	show := l.Command(stranger.Client, "show", "--stale", stored[0])
	show.Env = append(show.Env, "ECHOMEM_TOKEN_FILE="+token)
	must(t, show.Run())
	l.Stop(0)
	l.MustRun(a.Client, "verify", "--dir", l.NodeDir(0), "--data", data)
	same(t, "the bundle", changeTimes(t, l.NodeDir(0)), before)

	for bundle, why := range map[string]string{l.NodeDir(1): "without --data", lab.New(t, lab.Plan{Nodes: 1}).NodeDir(0): "another lab"} {
		if out, err := l.Command(a.Client, "serve", "--dir", bundle, "--data", data).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(why)) {
			t.Errorf("serving %s gave %v: %s", bundle, err, out)
		}
	}
}
