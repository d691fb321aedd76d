//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/test/lab"
)

func TestFinalizeNeedsZonesOrOneSite(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.ReleasedBinary(t)})
		restart := func(node int, zone string) {
			l.Stop(node)
			if zone != "" {
				l.Set(node, fmt.Sprintf("zone = %q", zone))
			}
			l.Start(node)
			awaitWhole(l)
		}
		l.Binary = lab.Binary(t)
		restart(0, "east")
		restart(1, "east")
		moveToSecondHost(t, l, 2)
		restart(2, "")
		authority := "--authority=" + filepath.Join(l.Dir, "authority.key")
		a := agentOf(t, l, 0, 0)
		wantRefusal(t, l, 2, "have no zone", "upgrade", "finalize", authority)
		same(t, "the level after a refusal", levelOf(a), 4)

		restart(2, "west")
		wantRefusal(t, l, 2, "leave out --one-site", "upgrade", "finalize", "--one-site", authority)
		l.Administer(2, "upgrade", "finalize")
		eventually(t, "the next level", func() bool { return levelOf(a) == level(t) })
		l.Kill(2)
		same(t, "a publish that reaches no other site", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusAccepted)
	})
}

// moveToSecondHost gives a node an address that is not loopback, from its next start.
func moveToSecondHost(t *testing.T, l *lab.Lab, node int) {
	const secondHost = "10.9.0.2" // in the test's own network
	must(t, exec.Command("ip", "address", "add", secondHost, "dev", "lo").Run())
	host, _, _ := strings.Cut(l.Nodes[node].Peer, ":")
	must(t, exec.Command("sed", "-i", "s/"+host+"/"+secondHost+"/", filepath.Join(l.NodeDir(node), "settings.toml")).Run())
	l.Nodes[node].Peer = strings.Replace(l.Nodes[node].Peer, host, secondHost, 1)
}

func TestALabThatGetsASecondHostByItsSettingsGivesNo201UntilItSaysItsSites(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		l.Stop(2)
		moveToSecondHost(t, l, 2)
		l.Start(2)
		awaitWhole(l)
		a := agentOf(t, l, 2, 0)
		same(t, "a publish before the lab has said", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusAccepted)
		l.Administer(2, "upgrade", "finalize", "--one-site")
		a.publish(observation("in one site"))
	})
}

// mountNew puts a new file system in a folder's place, with the folder's content.
func mountNew(t *testing.T, dir string, mkfs ...string) {
	if _, err := exec.LookPath(mkfs[0]); err != nil {
		t.Skip(err)
	}
	putBack := copyAside(t, dir)
	must(t, exec.Command("truncate", "-s", "512M", dir+".img").Run())
	must(t, exec.Command(mkfs[0], append(mkfs[1:], dir+".img")...).Run())
	must(t, exec.Command("mount", "-o", "loop", dir+".img", dir).Run())
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	putBack()
}

// With clusters of 16 KiB, even a short file takes as much room as a seal.
func TestACopyOverACrashedNodeShowsOnAnyFileSystem(t *testing.T) {
	t.Parallel()
	for name, mkfs := range map[string][]string{
		"ext4 with large clusters": {"mkfs.ext4", "-O", "bigalloc", "-C", "16384"},
		"btrfs":                    {"mkfs.btrfs"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.New(t, lab.Plan{Nodes: 3})
				mountNew(t, l.NodeDir(0), mkfs...)
				l.Start(l.All()...)
				awaitWhole(l)
				l.Kill(0, 2)
				l.Start(0)
				l.AwaitReady(0) // a crash alone raises no doubt
				a, old := agentOf(t, l, 0, 0), filepath.Join(lab.Scratch(t), "copy")
				a.observeMany("before", 1)
				l.Pause(0)
				must(t, exec.Command("cp", "-a", l.NodeDir(0), old).Run())
				l.Resume(0)
				stored := a.observeMany("s", 1)
				l.Kill(0, 1)
				must(t, exec.Command("cp", "-a", old+"/.", l.NodeDir(0)).Run())
				l.Start(0, 2)
				wantRefusalsFor(t, l, 4*time.Second, 0, 2)

				l.Start(1)
				l.AwaitReady(0)
				wantHeld(a, a.name, stored)
			})
		})
	}
}

// systemd gives each start of the unit mounts of its own, as a bind mount does here.
func TestBtrfsKeepsItsMountingUntilItIsUnmounted(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		dir := lab.New(t, lab.Plan{Nodes: 1}).NodeDir(0)
		mountNew(t, dir, "mkfs.btrfs")
		first, telling := disk.Mounting(dir)
		same(t, "it is telling", telling, true)

		must(t, syscall.Mount(dir, dir, "", syscall.MS_BIND, ""))
		bound, _ := disk.Mounting(dir)
		same(t, "the name through another mount", bound, first)
		must(t, syscall.Unmount(dir, 0))

		must(t, exec.Command("btrfs", "subvolume", "snapshot", dir, filepath.Join(dir, "snapshot")).Run())
		snapshot, _ := disk.Mounting(filepath.Join(dir, "snapshot"))
		same(t, "a snapshot has the same name", snapshot == first, false)

		must(t, syscall.Unmount(dir, 0))
		must(t, exec.Command("mount", "-o", "loop", dir+".img", dir).Run())
		again, _ := disk.Mounting(dir)
		same(t, "a new mounting has the same name", again == first, false)
	})
}

// Nobody runs `zones require`.
func TestASiteThatIsAloneGivesNo201OnceEveryNodeHasAZone(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 4, Init: []string{"--one-site"}})
	for node, zone := range []string{"east", "east", "west", "west"} {
		l.Set(node, fmt.Sprintf("zone = %q", zone))
	}
	l.Start(l.All()...)
	awaitWhole(l)
	a := agentOf(t, l, 0, 0)
	a.publish(observation("with both sites"))
	l.Kill(2, 3)
	same(t, "a publish that reaches no other site", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusAccepted)
}

func TestASiteThatIsAloneGivesNo201IfOnlyOneSiteHasAZone(t *testing.T) {
	t.Parallel()
	for name, left := range map[string]int{"the site with no zone": 0, "the site with one": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.New(t, lab.Plan{Nodes: 4, Init: []string{"--one-site"}})
			l.Set(2, `zone = "west"`)
			l.Set(3, `zone = "west"`)
			l.Start(l.All()...)
			awaitWhole(l)
			a := agentOf(t, l, left, 0)
			a.publish(observation("with both sites"))
			l.Kill(2-left, 3-left)
			same(t, "a publish that reaches no other site", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code, http.StatusAccepted)
		})
	}
}

func TestADeadMachineWithNoZoneStopsNo201OnceTheLabIsSaidToBeOneSite(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3, Init: []string{"--one-site"}})
	l.Set(0, `zone = "east"`)
	l.Set(1, `zone = "east"`)
	l.Start(l.All()...)
	awaitWhole(l)
	l.Kill(2)
	l.Administer(0, "upgrade", "finalize", "--one-site")
	agentOf(t, l, 0, 0).publish(observation("in one site"))
}
