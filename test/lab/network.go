//go:build linux

package lab

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lengthy"
)

// outsideVariable names the network namespace that an isolated test was started from.
const outsideVariable = "ECHOMEM_TEST_OUTSIDE"

// Isolate runs body in a new process with network and mount namespaces of its
// own, so that its packet filters and mounts touch nothing else. Without the
// privileges for that, or the tools, the test is skipped. It is a lengthy one.
func Isolate(t testing.TB, body func()) {
	if os.Getenv(outsideVariable) != "" {
		mustBeIsolated(t)
		run(t, "", "ip", "link", "set", "lo", "up")
		body()
		return
	}
	lengthy.Test(t)
	for _, tool := range []string{"nft", "ip"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs nftables and iproute2, and root: %v", err)
		}
	}
	Binary(t) // here, so that `go test` sees which files the result depends on
	cmd := exec.Command(os.Args[0], ownArguments(t)...)
	cmd.Env = append(os.Environ(), outsideVariable+"="+networkNamespace(t))
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	cmd.Stdout = t.Output()
	if _, ok := t.(*testing.B); ok { // whose log is cut short
		cmd.Stdout = os.Stdout
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Run(); errors.Is(err, syscall.EPERM) {
		t.Skip("needs root (CAP_SYS_ADMIN and CAP_NET_ADMIN) to make network and mount namespaces")
	} else if err != nil {
		t.Fatal(err)
	}
}

// ownArguments makes this test binary run t alone, with the same options.
func ownArguments(t testing.TB) []string {
	name := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.v", "-test.run=" + name}
	if _, ok := t.(*testing.B); ok {
		args = []string{"-test.run=^$", "-test.benchtime=1x", "-test.bench=" + name}
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

func networkNamespace(t testing.TB) string {
	name, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		t.Fatal(err)
	}
	return name
}

func mustBeIsolated(t testing.TB) {
	if outside := os.Getenv(outsideVariable); outside == "" || outside == networkNamespace(t) {
		t.Fatal("this would change the machine's own network or mounts: use lab.Isolate")
	}
}

func run(t testing.TB, input, name string, args ...string) {
	t.Helper()
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
}

// Cut drops every packet from one node to another for which dropped is true,
// in place of any earlier cut. Packets vanish on arrival, so the sender gets no
// error. Clients dial from 127.0.0.1 and still reach every node.
func (l *Lab) Cut(what string, dropped func(from, to int) bool) {
	l.t.Helper()
	mustBeIsolated(l.t)
	rules := `flush ruleset
add table ip lab
add set ip lab cut { type ipv4_addr . ipv4_addr; }
add chain ip lab arriving { type filter hook input priority 0; }
add rule ip lab arriving ip saddr . ip daddr @cut drop
`
	for _, from := range l.All() {
		for _, to := range l.All() {
			if from != to && dropped(from, to) {
				rules += fmt.Sprintf("add element ip lab cut { %s . %s }\n", l.host(from), l.host(to))
			}
		}
	}
	start := history.Now()
	run(l.t, rules, "nft", "-f", "-")
	l.record(history.Event{Op: history.Fault, Note: what}, start)
}

// Split cuts the given nodes off from the rest, both ways.
func (l *Lab) Split(side ...int) {
	l.t.Helper()
	l.Cut(fmt.Sprint("split off ", side), across(side))
}

// Heal ends the cut.
func (l *Lab) Heal() {
	l.t.Helper()
	l.Cut("heal", func(int, int) bool { return false })
}

func (l *Lab) host(node int) string {
	host, _, err := net.SplitHostPort(l.Nodes[node].Peer)
	l.must(err)
	return host
}
