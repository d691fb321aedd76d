package main

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/logqueue"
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
func reportError(w io.Writer, err error) int {
	prefix := "echomem: "
	for line := range strings.Lines(err.Error()) {
		terminal.Printf(w, "%s%s", prefix, strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "  "))
		prefix = "  "
	}
	if hint := hintFor(err); hint != "" {
		terminal.Printf(w, "  %s", hint)
	}
	if log, queued := w.(*logqueue.Queue); queued {
		log.Flush()
	}
	return exitCode(err)
}

func exitCode(err error) int {
	if coded, ok := errors.AsType[codedError](err); ok {
		return coded.code
	}
	switch status := client.StatusCode(err); {
	case isUnknownPath(err):
	case status == http.StatusNotFound || status == http.StatusConflict || status == http.StatusGone:
		return exitNotHeld
	case client.Temporary(err):
		return exitTemporary
	}
	return exitFailed
}

func hintFor(err error) string {
	wrongID, _ := errors.AsType[*pasted.SortError](err)
	switch status := client.StatusCode(err); {
	case wrongID != nil && wrongID.Is == pasted.Finding:
		return "`echomem show FINDING` lists a finding's claims."
	case wrongID != nil:
		return "`echomem explain SUBJECT` gives the ids of a finding and of its witnesses."
	case isUnknownPath(err):
		return "ECHOMEM_API is a node's address alone, with no /v1 after it."
	case status == http.StatusBadRequest && strings.HasPrefix(os.Getenv("ECHOMEM_API"), "http://") && client.TypeOf(err) == "":
		return "If the node has a tls_cert, its address starts with https://."
	case status == http.StatusUnauthorized:
		return "A token works only on its agent's own node, until the agent is moved or rekeyed: check ECHOMEM_TOKEN and ECHOMEM_API."
	case status == 0 && client.Temporary(err):
		return "Check that the node is running, and that ECHOMEM_API is its address."
	}
	return ""
}

// isUnknownPath tells a 404 for a path from one for an id.
func isUnknownPath(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	return ok && problem.Status == http.StatusNotFound && problem.Field == ""
}
