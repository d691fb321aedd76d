package deploy_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

var (
	metricName    = regexp.MustCompile(`\b(?:echomem|process|go)_[a-z_]+`)
	foreignMetric = regexp.MustCompile(`\b(?:process|go)_[a-z_]+`) // every Go program has these
	alertName     = regexp.MustCompile(`alert: (\w+)`)
)

// servedMetrics is what a real node serves before anything has happened to it.
func servedMetrics(t *testing.T) string {
	port, release, err := cluster.ReservePorts(2)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	lab, err := cluster.Init(t.TempDir(), cluster.Plan{Nodes: 1, Port: port})
	if err != nil {
		t.Fatal(err)
	}
	process, err := lab.Start(lab.Nodes[0], cluster.Launch{Binary: unpack(t, archive(t))})
	if err != nil {
		t.Fatal(err)
	}
	defer process.Kill()
	if err := cluster.WaitReady(t.Context(), process); err != nil {
		t.Fatal(err)
	}
	response, err := http.Get(lab.Nodes[0].API + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryMetricThatWeNameIsServed(t *testing.T) {
	t.Parallel()
	served := servedMetrics(t)
	for _, file := range []string{"alerts.yml", "dashboard.json", "../docs/operations.md", "../docs/troubleshooting.md"} {
		names := metricName.FindAllString(read(t, file), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(served) {
				t.Errorf("%s uses %s, which a node does not serve", file, name)
			}
		}
	}
}

func TestEveryAlertHasAdviceAndATest(t *testing.T) {
	for _, alert := range alertName.FindAllStringSubmatch(read(t, "alerts.yml"), -1) {
		for _, file := range []string{"../docs/troubleshooting.md", "testdata/alerts_test.yml"} {
			if !strings.Contains(read(t, file), alert[1]) {
				t.Errorf("%s does not mention %s", file, alert[1])
			}
		}
	}
}

func TestPrometheusAcceptsTheRulesAndTheDashboardsQueries(t *testing.T) {
	need(t, "promtool")
	run(t, ".", nil, "promtool", "test", "rules", "testdata/alerts_test.yml")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(read(t, "dashboard.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("read %d panels: %v", len(dashboard.Panels), err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if foreign := foreignMetric.FindString(target.Expr); foreign != "" && !strings.Contains(target.Expr, `{job="echomem"`) {
				t.Errorf("%s would take in other jobs", foreign)
			}
			rules += "  - alert: Query\n    expr: |\n      " + strings.ReplaceAll(target.Expr, "$__rate_interval", "1m") + "\n"
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, ".", nil, "promtool", "check", "rules", "--lint=none", path)
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	need(t, "systemd-analyze")
	path := filepath.Join(t.TempDir(), "echomem.service")
	unit := strings.Replace(read(t, "echomem.service"), "/usr/local/bin/echomem", os.Args[0], 1)
	if err := os.WriteFile(path, []byte(unit), 0o644); err != nil {
		t.Fatal(err)
	}
	if warnings := run(t, ".", nil, "systemd-analyze", "verify", path); strings.Contains(warnings, "echomem.service") {
		t.Error(warnings)
	}
}

func TestEveryMetricThatIsServedIsDescribed(t *testing.T) {
	t.Parallel()
	reference := read(t, "../docs/reference/metrics.md")
	for _, name := range regexp.MustCompile(`# TYPE echomem_(\w+)`).FindAllStringSubmatch(servedMetrics(t), -1) {
		if !regexp.MustCompile("`" + name[1] + "[`{]").MatchString(reference) {
			t.Errorf("metrics.md lacks the metric %s", name[1])
		}
	}
}
