package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

// startPipedImport returns once the command has read a crash from its pipe.
func startPipedImport(t *testing.T, node *cluster.Process, project, temporary string) (cmd *exec.Cmd, pipe io.WriteCloser, said *bytes.Buffer) {
	cmd, said = exec.Command("echomem", "import", "-", "--mine", "--project", project), new(bytes.Buffer)
	cmd.Env = append(mcpProcess(node, 0).Env, "TMPDIR="+temporary)
	cmd.Stdout, cmd.Stderr = said, said
	pipe, err := cmd.StdinPipe()
	must(t, err)
	must(t, cmd.Start())
	_, err = io.WriteString(pipe, crashLog+strings.Repeat("more than a pipe holds\n", 100_000))
	must(t, err)
	return cmd, pipe, said
}

func countOf(t *testing.T, node *cluster.Process, project string) (count int) {
	page, err := node.Node.Client(0).Findings(t.Context(), client.FindingQuery{Prefix: project})
	must(t, err)
	for _, f := range page.Findings {
		count += f.Count
	}
	return count
}

func TestAnInterruptedImportPublishesWhatItsPipeBrought(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	for project, writerEnds := range map[string]bool{"ended": true, "open": false} {
		cmd, pipe, said := startPipedImport(t, node, project, t.TempDir())
		must(t, cmd.Process.Signal(os.Interrupt))
		if writerEnds {
			must(t, pipe.Close())
		}
		err := cmd.Wait()
		if countOf(t, node, project) != 1 || !writerEnds && err == nil {
			t.Errorf("with its pipe %s, it ended with %v: %s", project, err, said)
		}
	}
}

func TestAPipedCrashThatTheNodeDoesNotTakeIsSaved(t *testing.T) {
	t.Parallel()
	node, temporary := startMCPLab(t, 1)[0], t.TempDir()
	away := inFront(t, node, func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Retry-After", "3600")
		w.WriteHeader(http.StatusBadGateway)
		return true
	}, nil)
	cmd, pipe, said := startPipedImport(t, away, "png", temporary)
	must(t, pipe.Close())
	err := cmd.Wait()
	saved, _ := filepath.Glob(filepath.Join(temporary, "*"))
	if cmd.ProcessState.ExitCode() != exitTemporary || len(saved) != 1 || !strings.Contains(said.String(), saved[0]) {
		t.Fatalf("it saved %v, and ended with %v: %s", saved, err, said)
	}
	text, err := os.ReadFile(saved[0])
	if must(t, err); !bytes.Contains(text, []byte(`"default_at"`)) {
		t.Errorf("the saved crash has no date: %s", text)
	}
	again := exec.Command("echomem", "import", saved[0], "--mine")
	again.Env = mcpProcess(node, 0).Env
	must(t, again.Run())
	if im, err := importAsMine(t.Context(), node.Node.Client(1), strings.NewReader(crashLog), "png"); err != nil || im.Summary.Dismissed != 1 || countOf(t, node, "png") != 1 {
		t.Errorf("the saved crash is not that of its log: %+v, %v", im.Summary, err)
	}
}

func TestAnInterruptedImportSavesWhatAFrozenNodeHasNotTaken(t *testing.T) {
	t.Parallel()
	node, temporary := startMCPLab(t, 1)[0], t.TempDir()
	frozen := inFront(t, node, func(_ http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return true
	}, nil)
	cmd, pipe, said := startPipedImport(t, frozen, "png", temporary)
	must(t, pipe.Close())
	must(t, cmd.Process.Signal(os.Interrupt))
	err := cmd.Wait()
	if saved, _ := filepath.Glob(filepath.Join(temporary, "*")); len(saved) != 1 || !strings.Contains(said.String(), "canceled") {
		t.Errorf("it saved %v, and ended with %v: %s", saved, err, said)
	}
}
