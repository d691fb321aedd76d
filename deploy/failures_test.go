package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var guideFunction = regexp.MustCompile(`(?ms)^\w+\(\) [{(]\n.*?^[})]$`)

// An operator's shell has neither -e nor pipefail, so each of the guide's functions must notice a failure by itself.
func TestTheGuidesCopiesAreWholeOrChangeNothing(t *testing.T) {
	t.Parallel()
	need(t, "jq")
	functions := strings.Join(guideFunction.FindAllString(read(t, "../docs/operations.md"), -1), "\n")
	cmd := exec.CommandContext(t.Context(), "bash", "-c", read(t, "testdata/machines.sh")+functions+"\n"+read(t, "testdata/failures.sh"))
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "MACHINES="+t.TempDir(), "FIRST_PORT=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
