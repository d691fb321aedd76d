//go:build linux

package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// A node of another zone is cut off together with zone2, so that side gives 201s. It is then relabelled.
func TestANodeEntersAZoneOnlyOnceAnotherHasItsClaims(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		const publisher, mover, claims = 2, 3, 60
		l := upInZones(t, 4, 3)
		zoneOf := func(node int) any { return get[object](agentOf(t, l, node, 0), "/v1/status")["zone"] }
		l.Split(publisher, mover)
		a := agentOf(t, l, mover, 0)
		var ids []string
		for i := range claims {
			ids = append(ids, a.publishAs(httpapi.Stored, observation(fmt.Sprint("lib", i))).ID)
		}

		l.Stop(mover)
		path := filepath.Join(l.NodeDir(mover), "settings.toml")
		settings, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.Replace(settings, []byte("zone0"), []byte("zone2"), 1), 0o600))
		l.Start(mover)
		l.Await("listening", lab.Listening, mover)
		for _, node := range []int{mover, publisher} {
			if zoneOf(node) == "zone2" {
				l.Kill(node)
				l.Wipe(node)
				l.Start(node)
			}
		}
		l.Heal()
		awaitWhole(l)
		for _, id := range ids {
			get[object](agentOf(t, l, 0, 0), "/v1/claims/"+id)
		}
		eventually(t, "the node to enter its zone", func() bool { return zoneOf(mover) == "zone2" })
	})
}
