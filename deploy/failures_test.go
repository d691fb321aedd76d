package deploy_test

import (
	"os"
	"os/exec"
	"testing"
)

// An operator's shell has neither -e nor pipefail, so each function of lab.sh must notice a failure by itself.
func TestTheGuidesCopiesAreWholeOrChangeNothing(t *testing.T) {
	t.Parallel()
	need(t, "jq")
	cmd := exec.CommandContext(t.Context(), "bash", "-c", read(t, "testdata/machines.sh")+read(t, "lab.sh")+read(t, "testdata/failures.sh"))
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "MACHINES="+t.TempDir(), "FIRST_PORT=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
