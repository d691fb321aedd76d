//go:build linux

package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// strippedProof exports a retracted finding, and rewrites the proof as 0.5.0 would have written it before the retraction.
func strippedProof(t *testing.T, l *lab.Lab) (path string) {
	a, path := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "proof")
	seen := a.publish(observation("libfoo"))
	l.MustRun(a.Client, "retract", seen.ID)
	l.MustRun(a.Client, "export", "--finding", seen.Finding, path)
	same(t, "why the whole proof fails", whyNotVerified(t, l, path), "")
	file, err := os.ReadFile(path)
	must(t, err)
	lines := strings.SplitAfter(string(file), "\n")
	body := strings.NewReplacer(`"version":2`, `"version":1`, `"rules":4,`, "").Replace(lines[0]) + lines[1]
	must(t, os.WriteFile(path, fmt.Appendf(nil, "%s{\"sha256\":\"%x\"}\n", body, sha256.Sum256([]byte(body))), 0o600))
	return path
}

func whyNotVerified(t *testing.T, l *lab.Lab, path string, flags ...string) string {
	a := agentOf(t, l, 0, 0)
	args := []string{"verify", path, "--trust", get[struct{ Authority string }](a, "/v1/status").Authority}
	if out, err := l.Command(a.Client, append(args, flags...)...).CombinedOutput(); err != nil {
		return string(out)
	}
	return ""
}

func TestAProofOfANewLabFailsWithoutItsSignature(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	if why := whyNotVerified(t, l, strippedProof(t, l)); !strings.Contains(why, "signature has been taken off") {
		t.Errorf("verify says %q", why)
	}
}

// Such a file is byte for byte one that 0.5.0 could have written, so only its reader can know that it need not be signed.
func TestAProofOfOlderAgentsFailsWithoutItsSignatureUnlessNoneIsExpected(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1, Binary: lab.ReleasedBinary(t)})
	l.Stop(0)
	l.Binary = lab.Binary(t)
	l.Start(0)
	l.AwaitReady(0)
	path := strippedProof(t, l)
	same(t, "why an older proof fails", whyNotVerified(t, l, path, "--signed=false"), "")
	for _, flags := range [][]string{nil, {"--signed"}} {
		if why := whyNotVerified(t, l, path, flags...); !strings.Contains(why, "no node has signed it") {
			t.Errorf("with %q, verify says %q", flags, why)
		}
	}
}
