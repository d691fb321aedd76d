package main

import (
	"errors"
	"net/http"
	"os"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

// Exit codes, which scripts rely on.
const (
	exitFailed    = 1
	exitNotHeld   = 2 // the node holds no such claim, parent or finding
	exitTemporary = 3 // the node is away, busy, full or catching up
	exitDiffer    = 4
)

// A codedError is a failure with an exit code of its own.
type codedError struct {
	error
	code int
}

// reportError prints why a command failed, and returns its exit code.
func reportError(err error) int {
	prefix := "echomem: "
	for line := range strings.Lines(err.Error()) {
		terminal.Printf(os.Stderr, "%s%s", prefix, strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "  "))
		prefix = "  "
	}
	if coded, ok := errors.AsType[codedError](err); ok {
		return coded.code
	}
	if wrong, ok := errors.AsType[*pasted.SortError](err); ok {
		if wrong.Is == pasted.Finding {
			terminal.Printf(os.Stderr, "  `echomem show FINDING` lists a finding's claims.")
		} else {
			terminal.Printf(os.Stderr, "  `echomem explain SUBJECT` gives the ids of a finding and of its witnesses.")
		}
	}
	problem, _ := errors.AsType[*client.Problem](err)
	switch status := client.StatusCode(err); {
	case status == http.StatusNotFound && problem.Field == "": // the path is unknown, not an id
		terminal.Printf(os.Stderr, "  ECHOMEM_API is a node's address alone, with no /v1 after it.")
	case status == http.StatusNotFound || status == http.StatusConflict:
		return exitNotHeld
	case status == http.StatusUnauthorized:
		terminal.Printf(os.Stderr, "  A token works only on its agent's own node, until the agent is moved or rekeyed: check ECHOMEM_TOKEN and ECHOMEM_API.")
	case client.Temporary(err):
		if status == 0 {
			terminal.Printf(os.Stderr, "  Check that the node is running, and that ECHOMEM_API is its address.")
		}
		return exitTemporary
	}
	return exitFailed
}
