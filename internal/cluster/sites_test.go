//go:build linux

package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

func wantOutcome(t *testing.T, what string, err error, refusal string) {
	t.Helper()
	if err == nil && refusal != "" {
		t.Errorf("%s: no error, want %q", what, refusal)
	} else if err != nil && (refusal == "" || !strings.Contains(err.Error(), refusal)) {
		t.Errorf("%s: got %v, want %q", what, err, refusal)
	}
}

func TestALabOnSeveralHostsSaysWhatItsSitesAre(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		members string
		sites   cluster.Sites
		refusal string
	}{
		{"a h1 x\nb h2 y", cluster.ByZones, "these nodes have no zone: a, b"},
		{"a h1 x\nb h2 y", cluster.OneSite, ""},
		{"a 127.0.0.1 x\nb 127.0.0.2 y", cluster.ByZones, ""},
		{"a h1:7401 x\nb H1.:7403 y", cluster.ByZones, ""},
		{"a h1 zone=east x\nb h2 zone=east y", cluster.ByZones, ""},
		{"a h1 zone=east x\nb h2 zone=west y", cluster.OneSite, "leave out --one-site"},
	} {
		dir := t.TempDir()
		_, err := cluster.Found(dir, must(cluster.ParseMembers(strings.NewReader(c.members))), identity.NewAuthority(), c.sites)
		wantOutcome(t, c.members, err, c.refusal)
		if written := must(os.ReadDir(dir)); err != nil && len(written) > 0 {
			t.Errorf("%s: a refusal wrote %v", c.members, written)
		}
	}
}

func TestALabThatGrowsPastOneHostSaysWhatItsSitesAreOnce(t *testing.T) {
	t.Parallel()
	founders := must(cluster.Plan{Nodes: 1, Port: reservePorts(t, 2)}.Members())
	r := &running{must(cluster.Found(t.TempDir(), founders, identity.NewAuthority(), cluster.ByZones)), t, map[string]*cluster.Process{}}
	r.start(r.Nodes...)
	if err := r.FoundOnce(t.Context(), r.Nodes[0]); err != nil {
		t.Fatal(err)
	}
	r.waitReady(r.Nodes...)
	for _, c := range []struct {
		name, peer, zone string
		sites            cluster.Sites
		refusal          string
	}{
		{"beside", "127.0.0.8:1025", "", cluster.ByZones, ""},
		{"spot", cluster.NoPeer, "", cluster.ByZones, ""},
		{"far", "far.invalid", "", cluster.ByZones, "have no zone: far, n0000"},
		{"far", "far.invalid", "west", cluster.ByZones, "have no zone: n0000"},
		{"far", "far.invalid", "", cluster.OneSite, ""},
		{"next", "next.invalid", "", cluster.ByZones, ""},
		{"abroad", "abroad.invalid", "west", cluster.ByZones, "have no zone: n0000"}, // the earlier word was not about this site
		{"near", "near.invalid", "east", cluster.OneSite, ""},
	} {
		member := must(cluster.NewMember(c.name, c.peer, []string{c.name + "-a"}))
		member.Zone, member.Ephemeral = c.zone, c.peer == cluster.NoPeer
		_, err := r.admin(r.Nodes[0]).EnrolNodes(t.Context(), []cluster.Member{member}, filepath.Join(r.Dir, "later"), false, c.sites)
		wantOutcome(t, c.name, err, c.refusal)
	}
}

func TestOnlyATrialOnLoopbackBeginsWithoutFound(t *testing.T) {
	t.Parallel()
	for flags, waits := range map[string]bool{
		"--hosts 127.0.0.1,127.0.0.2": false,
		"--no-found":                  true,
		"--hosts h1":                  true,
		"--hosts h1,h2 --one-site":    true,
	} {
		dir := t.TempDir()
		said := must(echomem(t, append([]string{"cluster", "init", "--dir", dir}, strings.Fields(flags)...)...))
		_, err := os.Stat(node.UnstartedFile(filepath.Join(dir, cluster.NodesDir, "n0000"), "n0000"))
		if (err != nil) != waits || strings.Contains(said, "echomem found") != waits {
			t.Errorf("%s: %v, and it says: %s", flags, err, said)
		}
	}
}

// The command of 0.5.0 signs a level, and asks nothing.
func TestFinalizeAsksForTheSitesOfALabThatIsPastThatLevel(t *testing.T) {
	r := startLab(t, 2)
	first, far := r.Nodes[0], r.Nodes[1]
	r.stop(far)
	settings := filepath.Join(r.Dir, far.Dir, node.SettingsFile)
	content := regexp.MustCompile(`(?m)^peer = .*`).ReplaceAll(must(os.ReadFile(settings)), []byte("peer = 'far.invalid:1025'\nlisten = '"+far.Peer+"'"))
	if err := os.WriteFile(settings, content, 0o600); err != nil {
		t.Fatal(err)
	}
	r.start(far)
	warns := func() bool {
		return strings.Contains(fmt.Sprint(must(first.Client(0).Status(t.Context())).Warnings), "--one-site")
	}
	becomes(t, true, warns)
	_, err := r.admin(first).Finalize(t.Context(), cluster.ByZones, false)
	wantOutcome(t, "with no word", err, "have no zone")
	_, err = r.admin(first).Finalize(t.Context(), cluster.OneSite, false)
	wantOutcome(t, "in one site", err, "")
	becomes(t, false, warns)
}
