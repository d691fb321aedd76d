package deploy_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/cluster"
)

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	notInSlug  = regexp.MustCompile(`[^a-z]+`)
	checkName  = regexp.MustCompile(`(?m)^((?:before|after)_\w+)\(\)`)
	archiveArg = regexp.MustCompile(`echomem-v\S+-linux-amd64.tar.gz`)
)

// useArchive makes a guide unpack the given archive.
func useArchive(guide, path string) string { return archiveArg.ReplaceAllLiteralString(guide, path) }

// guideScript joins the guide's shell blocks with the checks that belong around them. A comment there can have a block repeated.
func guideScript(t *testing.T, guide, checks string) string {
	unused := map[string]bool{}
	for _, match := range checkName.FindAllStringSubmatch(checks, -1) {
		unused[match[1]] = true
	}
	var script strings.Builder
	call := func(name string) {
		if unused[name] {
			delete(unused, name)
			fmt.Fprintln(&script, name)
		}
	}
	for _, section := range strings.Split(guide, "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		slug := notInSlug.ReplaceAllString(strings.ToLower(heading), "_")
		fmt.Fprintf(&script, "echo \"== %s ($SECONDS s)\"\n", slug)
		for i, block := range shellBlock.FindAllStringSubmatch(section, -1) {
			call(fmt.Sprintf("before_%s_%d", slug, i+1))
			script.WriteString(block[1])
			if strings.Contains(checks, fmt.Sprintf("\n# Thrice: %s_%d\n", slug, i+1)) {
				script.WriteString(block[1] + block[1])
			}
		}
		call("after_" + slug)
	}
	if len(unused) > 0 {
		t.Fatalf("the guide has no place for %v", unused)
	}
	return script.String()
}

// The lab meets the troubles of troubleshooting.md before it loses every machine.
func TestTheOperationsGuide(t *testing.T) {
	t.Parallel()
	const loss = "\n## Back up and restore\n"
	guide := strings.Replace(read(t, "../docs/operations.md"), loss, read(t, "../docs/troubleshooting.md")+loss, 1)
	followGuide(t, useArchive(guide, archive(t)), read(t, "testdata/checks.sh"),
		[]int{http.StatusServiceUnavailable, http.StatusFound})
}

// startWebhook returns the address of a receiver that answers its first posts with some statuses, and the file that gets the others.
func startWebhook(t *testing.T, refusals []int) (address, posts string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "posts"))
	if err != nil {
		t.Fatal(err)
	}
	var posted atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := int(posted.Add(1)); n <= len(refusals) {
			w.Header().Set("Location", "/login")
			w.WriteHeader(refusals[n-1])
		} else if _, err := io.Copy(file, r.Body); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(func() { server.Close(); _ = file.Close() })
	return server.URL, file.Name()
}

// followGuide runs a guide's commands on real nodes from a release archive. Its
// hosts become ports of loopback, and testdata/machines.sh stands in for SSH,
// systemd and user accounts.
func followGuide(t *testing.T, guide, checks string, refusals []int, env ...string) {
	need(t, "curl", "jq", "flock")
	const machines = 5
	first, release, err := cluster.ReservePorts(3 * (machines + 1))
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	address := func(offset int) string { return fmt.Sprint("127.0.0.1:", first+offset) }
	annex, metrics := address(0), address(1)
	webhook, posts := startWebhook(t, refusals)
	places := []string{
		"https://hooks.lab.example", webhook,
		"127.0.0.1:7400", address(3),
		"rack3.annex.example", annex,
		"rack2.lab.example:7402", metrics,
		":7402", metrics,
	}
	for n := 1; n <= machines; n++ {
		places = append(places, fmt.Sprintf("rack%d.lab.example", n), address(3*n+1))
	}
	guide = strings.NewReplacer(places...).Replace(guide)
	script := read(t, "testdata/machines.sh") + checks + guideScript(t, guide, checks)

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	machinesDir := t.TempDir()
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir = t.TempDir()
	cmd.Env = append(os.Environ(), "MACHINES="+machinesDir, fmt.Sprint("FIRST_PORT=", first), "ANNEX="+annex, "METRICS="+metrics,
		"WEBHOOK="+webhook, "POSTS="+posts)
	cmd.Env = append(cmd.Env, env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	output, err := cmd.CombinedOutput()
	if cmd.Process != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the nodes that the script left running
	}
	t.Logf("%s", output)
	if err != nil {
		journals, _ := filepath.Glob(filepath.Join(machinesDir, "*", "journal"))
		for _, journal := range journals {
			t.Logf("%s:\n%s", journal, read(t, journal))
		}
		t.Fatal(err)
	}
}
