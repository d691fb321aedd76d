//go:build linux

package test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

func warningsOf(a agent) string {
	return strings.Join(get[struct{ Warnings []string }](a, "/v1/status").Warnings, "\n")
}

func logOf(t testing.TB, l *lab.Lab, node int) string {
	log, err := os.ReadFile(l.LogPath(node))
	must(t, err)
	return string(log)
}

// wantWarning waits for a node to warn, in its status, its command, its metrics, and once in its log.
func wantWarning(t *testing.T, l *lab.Lab, node int, kind, words string) {
	t.Helper()
	a := agentOf(t, l, node, 0)
	l.Await("an answer", func(s httpapi.Status) bool { return s.Roster > 0 }, node)
	eventually(t, "a warning of "+words, func() bool { return strings.Contains(warningsOf(a), words) })
	if out := l.MustRun(a.Client, "status"); !strings.Contains(string(out), words) {
		t.Errorf("the command says:\n%s", out)
	}
	metrics := string(a.call(http.StatusOK, http.MethodGet, "/metrics", nil, nil).Body)
	same(t, "the metric is set", strings.Contains(metrics, fmt.Sprintf("echomem_warning{kind=%q} 1\n", kind)), true)
	same(t, "lines in the log", strings.Count(logOf(t, l, node), "warning="+kind), 1)
}

func TestAClockThatIsAYearAheadDatesNoClaim(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3, Agents: 2, Binary: lab.SkewableBinary(t)})
	l.Skew(0, 365*24*time.Hour)
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	began, wrong, healthy := history.Now(), agentOf(t, l, 0, 0), agentOf(t, l, 1, 1)
	seen := wrong.publish(observation("libfoo"))
	if off := time.Since(instant(t, seen.At)); off.Abs() > 5*time.Second {
		t.Errorf("the claim is dated %v ago", off)
	}
	ahead := observation("libbar")
	ahead.At = time.Now().Add(time.Hour).Format(time.RFC3339)
	wantProblem(t, wrong.try(http.MethodPost, "/v1/claims", ahead, nil), http.StatusUnprocessableEntity, "at")
	wantWarning(t, l, 0, "clock", "365 days ahead of the lab's time")
	same(t, "a healthy node's warnings", warningsOf(healthy), "")

	l.AwaitAgreed(l.All()...)
	derived := healthy.publish(derivation("libbaz", seen.ID))
	healthy.publish(httpapi.Request{Kind: httpapi.Retract, Parents: []string{derived.ID}})
	again := observation("libbaz")
	again.Verdict, again.Body, again.At = derived.Verdict, derived.Body, time.Now().Format(time.RFC3339Nano)
	healthy.publish(again)
	same(t, "the count", healthy.finding(derived.Finding).Count, 1)
	l.Void(l.Nodes[1].Agents[1].Name, began, history.Now(), 1)
	same(t, "the count after the void", healthy.finding(derived.Finding).Count, 0)

	l.Skew(0, 0)
	eventually(t, "the warning's end", func() bool { return warningsOf(wrong) == "" })
}

// Claims are dated by the lab's time, so an age that went by the machine's clock would miss them all.
func TestAgesGoByTheLabsTime(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3, Binary: lab.SkewableBinary(t)})
	l.Skew(0, 24*time.Hour)
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	wantWarning(t, l, 0, "clock", "ahead of the lab's time")
	a, name := agentOf(t, l, 0, 0), l.Nodes[0].Agents[0].Name
	seen := a.publish(observation("libfoo"))
	wantOutput := func(want string, args ...string) {
		t.Helper()
		out, err := l.CommandOn(0, args...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) || !strings.Contains(string(out), "clock is 24h ahead") {
			t.Errorf("%v: %v\n%s", args, err, out)
		}
	}
	wantOutput("libfoo", "findings", "--since", "1h")
	wantOutput(seen.ID, "claims", "--since", "1h", "--until", "now")

	server := l.CommandOn(0, "mcp")
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.CommandTransport{Command: server}, nil)
	must(t, err)
	found, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: "search", Arguments: object{"since": "1h"}})
	must(t, errors.Join(err, session.Close()))
	same(t, "MCP finds it", strings.Contains(fmt.Sprint(found.StructuredContent), seen.ID), true)

	wantOutput("Voided", "void", "agent", name, "--since", seen.At, "--until", "now", "--authority", l.Dir+"/authority.key")
	same(t, "the count after the void", a.finding(seen.Finding).Count, 0)
	a.publish(observation("libfoo"))
	same(t, "the count of a later observation", a.finding(seen.Finding).Count, 1)
}

func TestANodeThatWaitsNamesTheAddressesThatDoNotAnswer(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2})
	l.Start(0)
	wantWarning(t, l, 0, "unreachable", l.Nodes[1].Peer+" (connection refused)")
	l.Start(1)
	eventually(t, "the warning's end", func() bool { return warningsOf(agentOf(t, l, 0, 0)) == "" })
}

func TestAPeerOfAnotherVersionIsAWarningAndAReason(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2})
	ours := l.Binary
	l.Binary = lab.EditedBinary(t, lab.Edit{
		File: "internal/mesh/wire/later.go", New: "package wire\n\nconst Later = 90\n",
	}, lab.Edit{
		File: "internal/mesh/links/opening.go",
		Old:  "Lowest: wire.LowestVersion, Highest: wire.HighestVersion", New: "Lowest: wire.Later, Highest: wire.Later",
	})
	l.Start(1)
	l.Binary = ours
	l.Start(0)
	wantWarning(t, l, 0, "version", "speaks version 90")
	same(t, "the reason names it", strings.Contains(l.Status(0).Reason, "version 90"), true)
	same(t, "it is called misbehaving", strings.Contains(logOf(t, l, 0), "misbehaved"), false)
}

// clone copies a node's folder to another host, and returns its number. Once started, it announces that host's
// address, or else only listens there.
func clone(t *testing.T, l *lab.Lab, node int, announces bool) int {
	port := lab.FreePorts(t, 2)
	twin := l.Nodes[node]
	twin.Name, twin.Dir, twin.API, twin.Peer = "copy", "copy", fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("127.1.9.9:", port+1)
	must(t, os.CopyFS(filepath.Join(l.Dir, twin.Dir), os.DirFS(l.NodeDir(node))))
	peer := l.Nodes[node].Peer
	if announces {
		peer = twin.Peer
	}
	settings := fmt.Sprintf("version = 1\napi = '127.0.0.1:%d'\npeer = %q\nlisten = %q\n", port, peer, twin.Peer)
	must(t, os.WriteFile(filepath.Join(l.Dir, twin.Dir, "settings.toml"), []byte(settings), 0o600))
	return l.Add(twin)
}

func cloneRunning(t *testing.T, l *lab.Lab, node int, announces bool) int {
	l.Pause(node)
	defer l.Resume(node)
	return clone(t, l, node, announces)
}

func TestACopyOfARunningNodeIsAWarningAndIsNotCovered(t *testing.T) {
	t.Parallel()
	for name, announces := range map[string]bool{"at another address": true, "with the same address": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 5})
				awaitWhole(l)
				copied := cloneRunning(t, l, 0, announces)
				l.Start(copied)
				for _, node := range []int{0, copied} {
					wantWarning(t, l, node, "duplicate", "a second process runs with this node's key")
				}
				l.Split(0)
				alone := agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("libfoo"))
				time.Sleep(7 * time.Second)
				for _, node := range []int{1, copied} {
					reply := agentOf(t, l, node, 0).call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+alone.ID, nil, nil)
					same(t, "what the 404 covers", reply.Header.Get("Echomem-Connected"), "4/5")
				}

				l.Heal()
				l.Await("back", func(s httpapi.Status) bool { return s.Connected == 4 }, 0)
				l.Kill(copied)
				if !announces { // with no address to try
					l.Stop(0)
					l.Start(0)
				}
				l.Await("the whole lab", func(s httpapi.Status) bool { return s.Connected == 5 }, 0, 1)
				same(t, "the warnings", warningsOf(agentOf(t, l, 0, 0)), "")
				agentOf(t, l, 1, 0).claim(alone.ID)
			})
		})
	}
}

func TestACopyIsNotCoveredUntilItsOriginalIsRuledOut(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"copied while running": true, "copied before a restart": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 4})
				var copied int
				awaitWhole(l)
				if running {
					copied = cloneRunning(t, l, 0, false)
				} else {
					l.Stop(0)
					copied = clone(t, l, 0, true)
					l.Start(0)
					l.AwaitReady(0)
					awaitWell(t, l, 1, 2, 3)
				}
				l.Split(0)
				alone := agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("libfoo"))
				for range 2 { // a crash settles nothing
					l.Start(copied)
					l.AwaitReady(copied)
					l.Await("all but the node with a copy", func(s httpapi.Status) bool { return s.Connected == 3 }, 1)
					eventually(t, "a warning", func() bool {
						return strings.Contains(warningsOf(agentOf(t, l, copied, 0)), "may still run at "+l.Nodes[0].Peer)
					})
					for _, node := range []int{1, copied} {
						reply := agentOf(t, l, node, 0).call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+alone.ID, nil, nil)
						same(t, "the 404 covers the whole lab", reply.Header.Get("Echomem-Connected") == "4/4", false)
					}
					l.Kill(copied)
				}

				l.Kill(0)
				l.Heal()
				if running { // its address now refuses, as it would behind a firewall
					l.Start(copied)
					l.AwaitReady(copied)
					eventually(t, "the way out", func() bool {
						return strings.Contains(warningsOf(agentOf(t, l, copied, 0)), "start this node once with --moved")
					})
					l.Await("all but the node with a copy", func(s httpapi.Status) bool { return s.Connected == 3 }, 1, copied)
					l.Kill(copied)
					l.Split(0)
					l.Serve = []string{"--moved"}
				}
				l.Start(copied)
				l.Await("the whole lab", func(s httpapi.Status) bool { return s.Connected == 4 }, 1, copied)
				eventually(t, "the warning's end", func() bool { return warningsOf(agentOf(t, l, copied, 0)) == "" })
			})
		})
	}
}

func TestANodeThatHasMovedIsCovered(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		awaitWhole(l)
		l.Stop(0)
		moved := clone(t, l, 0, true)
		l.Split(0) // its old machine is switched off
		l.Start(moved)
		l.Await("the whole lab", func(s httpapi.Status) bool { return s.Connected == 3 }, moved)

		// After a crash it comes back somewhere else with the same address, as a container does.
		l.Kill(moved)
		must(t, os.Rename(l.NodeDir(moved), l.NodeDir(moved)+"2"))
		l.Nodes[moved].Dir += "2"
		l.Start(moved)
		l.Await("the whole lab", func(s httpapi.Status) bool { return s.Connected == 3 }, moved, 1)
		same(t, "warnings in its log", strings.Count(logOf(t, l, moved), "warning=duplicate"), 0)
	})
}

func TestACopyThatStartedWhileTheFirstWasCutOffIsAWarningAfterTheHeal(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, announces := range map[string]bool{"at another address": true, "with the same address": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 5})
				awaitWhole(l)
				root := busiest(l)
				other := (root + 1) % 5
				copied := cloneRunning(t, l, root, announces)
				l.Split(root)
				l.Start(copied)
				l.AwaitReady(copied)
				first, second := agentOf(t, l, root, 0).publishAs(httpapi.Local, observation("libfoo")), agentOf(t, l, copied, 0).publish(observation("libbar"))
				l.Await("cut off", func(s httpapi.Status) bool { return s.Connected == 1 }, root)
				l.Heal()
				for _, node := range []int{root, copied} {
					wantWarning(t, l, node, "duplicate", "a second process runs with this node's key")
				}
				l.Await("all but the node with a copy", func(s httpapi.Status) bool { return s.Connected == 4 }, other)
				for _, id := range []string{first.ID, second.ID} {
					eventually(t, "each one's claim", func() bool {
						return agentOf(t, l, other, 0).try(http.MethodGet, "/v1/claims/"+id, nil, nil).Code == http.StatusOK
					})
				}
			})
		})
	}
}

// writeCertificate gives a node a certificate that ends after so long, which is also its serial number.
func writeCertificate(t *testing.T, l *lab.Lab, node int, lasts time.Duration) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(int64(lasts.Abs())), NotAfter: time.Now().Add(lasts), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	for name, block := range map[string]*pem.Block{"cert.pem": {Type: "CERTIFICATE", Bytes: cert}, "key.pem": {Type: "PRIVATE KEY", Bytes: secret}} {
		must(t, os.WriteFile(filepath.Join(l.NodeDir(node), name), pem.EncodeToMemory(block), 0o600))
	}
}

func TestACertificateIsWarnedOfAndRenewedInPlace(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	l := lab.New(t, lab.Plan{Nodes: 1})
	l.Set(0, "tls_cert = 'cert.pem'\ntls_key = 'key.pem'")
	writeCertificate(t, l, 0, -day)
	l.Start(0)
	anyCertificate := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	serves := func(lasts time.Duration, words string) {
		t.Helper()
		eventually(t, fmt.Sprintf("the certificate of %v, and %s", lasts, words), func() bool {
			request, err := http.NewRequest(http.MethodGet, strings.Replace(l.Nodes[0].API, "http", "https", 1)+"/v1/status", nil)
			must(t, err)
			request.Header.Set("Authorization", "Bearer "+l.Nodes[0].Agents[0].Token)
			reply, err := anyCertificate.Do(request)
			if err != nil {
				return false
			}
			var text strings.Builder
			must(t, reply.Write(&text))
			return reply.TLS.PeerCertificates[0].SerialNumber.Int64() == int64(lasts.Abs()) && strings.Contains(text.String(), words)
		})
	}
	serves(-day, "certificate has expired")
	writeCertificate(t, l, 0, 3*day)
	serves(3*day, "certificate expires at")

	lock, err := os.ReadFile(filepath.Join(l.NodeDir(0), "lock"))
	must(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(lock)))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(l.NodeDir(0), "key.pem"), nil, 0o600))
	must(t, syscall.Kill(pid, syscall.SIGHUP))
	eventually(t, "a word about the key", func() bool { return strings.Contains(logOf(t, l, 0), "tls_key") })
	serves(3*day, "certificate expires at")

	writeCertificate(t, l, 0, 90*day)
	must(t, syscall.Kill(pid, syscall.SIGHUP))
	serves(90*day, `"warnings":[]`)
	l.Stop(0)
}
