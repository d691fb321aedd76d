// Package deploy_test tries what operators are given, as they would use it.
package deploy_test

import (
	"debug/elf"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallowreach.example/echomem/test/lengthy"
)

const releaseVersion = "v0.3.0"

var everyArchitecture = flag.Bool("every-architecture", false, "also build the archive for other machines, which recompiles everything")

// distDir holds the release for as long as the tests run.
var distDir string

func TestMain(m *testing.M) {
	var err error
	if distDir, err = os.MkdirTemp("", "echomem-dist-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(distDir) }()
	m.Run()
}

func architectures() []string {
	if *everyArchitecture {
		return []string{"amd64", "arm64"}
	}
	return []string{runtime.GOARCH}
}

func archiveName(architecture string) string {
	return fmt.Sprintf("echomem-%s-linux-%s.tar.gz", releaseVersion, architecture)
}

var buildRelease = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("./release.sh", append([]string{releaseVersion, distDir}, architectures()...)...).CombinedOutput()
})

// archive builds the release, once, and returns this machine's archive.
func archive(t *testing.T) string {
	t.Helper()
	lengthy.Test(t)
	if runtime.GOOS != "linux" {
		t.Skip("releases are for Linux")
	}
	need(t, "bash", "tar", "gzip")
	if output, err := buildRelease(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return filepath.Join(distDir, archiveName(runtime.GOARCH))
}

func need(t *testing.T, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s", tool)
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// run runs a command in dir with exactly env, or this process's if that is nil.
func run(t *testing.T, dir string, env []string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir, cmd.Env = dir, env
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

func unpack(t *testing.T, archive string) (program string) {
	dir := t.TempDir()
	run(t, dir, nil, "tar", "-xzf", archive, "--strip-components", "1")
	return filepath.Join(dir, "echomem")
}

// runDemo runs the demo, which checks its own numbers, with no checkout, Go or home at hand.
func runDemo(t *testing.T, program string) {
	scratch := t.TempDir()
	run(t, scratch, []string{"TMPDIR=" + scratch}, program, "demo")
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

func TestArchivesHoldStaticPrograms(t *testing.T) {
	t.Parallel()
	archive(t)
	run(t, distDir, nil, "sha256sum", "--check", "SHA256SUMS")
	for _, architecture := range architectures() {
		program, err := elf.Open(unpack(t, filepath.Join(distDir, archiveName(architecture))))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = program.Close() }()
		if want := map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}[architecture]; program.Machine != want {
			t.Errorf("the %s archive is for %v", architecture, program.Machine)
		}
		if slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
			t.Errorf("the %s program needs a dynamic linker", architecture)
		}
	}
}

func TestTheDemoPassesFromAnArchive(t *testing.T) {
	t.Parallel()
	program := unpack(t, archive(t))
	if got := run(t, t.TempDir(), nil, program, "--version"); !strings.Contains(got, releaseVersion) {
		t.Errorf("--version gave %q", got)
	}
	runDemo(t, program)
}

func TestAnArchiveHoldsTheWholeManual(t *testing.T) {
	t.Parallel()
	need(t, "diff")
	run(t, ".", nil, "diff", "-r", "../docs", filepath.Join(filepath.Dir(unpack(t, archive(t))), "docs"))
}

func TestThePythonPackageBuildsFromAnArchive(t *testing.T) {
	t.Parallel()
	const builder = "import setuptools.build_meta as backend, wheel"
	interpreters := []string{"python3", "/usr/bin/python3"}
	able := slices.IndexFunc(interpreters, func(name string) bool { return exec.Command(name, "-c", builder).Run() == nil })
	if able < 0 {
		t.Skip("needs python3, with setuptools and wheel")
	}
	python := filepath.Join(filepath.Dir(unpack(t, archive(t))), "python")
	run(t, python, nil, interpreters[able], "-c", builder+", echomem; backend.build_wheel('.')")
	read(t, filepath.Join(python, "examples", "triage.py"))
}

// This installs what is committed, so it also finds a file that was never added.
func TestTheDemoPassesAfterGoInstallInAClone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	need(t, "git")
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	if exec.Command("git", "ls-remote", "file://"+checkout).Run() != nil {
		t.Skip("needs a git checkout that belongs to this user")
	}
	clone, bin := t.TempDir(), t.TempDir()
	run(t, clone, nil, "git", "clone", "--quiet", "--depth", "1", "file://"+checkout, ".")
	run(t, clone, append(os.Environ(), "GOBIN="+bin), "go", "install", "./cmd/echomem")
	if err := os.RemoveAll(clone); err != nil {
		t.Fatal(err)
	}
	runDemo(t, filepath.Join(bin, "echomem"))
}
