package main

import (
	"os"
	"strings"
	"testing"
)

func TestAnAnswerThatCannotBeWrittenIsAFailure(t *testing.T) {
	t.Parallel()
	readOnly, err := os.Open(os.DevNull)
	must(t, err)
	defer func() { must(t, readOnly.Close()) }()
	var notes strings.Builder
	cmd := mcpProcess(startMCPLab(t, 1)[0], 0)
	cmd.Args, cmd.Stdout, cmd.Stderr = []string{"echomem", "findings"}, readOnly, &notes
	_ = cmd.Run()
	if cmd.ProcessState.ExitCode() != exitFailed || !strings.Contains(notes.String(), "could not be written") {
		t.Errorf("%v: %s", cmd.ProcessState, &notes)
	}
}
