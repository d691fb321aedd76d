//go:build linux

package main

import (
	"cmp"
	"flag"
	"io"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/diff"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
)

var update = flag.Bool("update", false, "rewrite the generated pages of docs/reference")

// generatedMark ends the part of a page that is written by hand.
const generatedMark = "<!-- The rest is generated. Edit the source, then run: go test ./cmd/echomem -run TestReference -update -->\n"

// It needs Linux, where alone a node serves every metric.
func TestReferenceIsUpToDate(t *testing.T) {
	lab, _ := startCluster(t, cluster.Plan{Nodes: 1, Zones: []string{"east"}})
	only := lab.Nodes[0]
	for page, generated := range map[string]string{
		"commands.md": commandsReference(),
		"fields.md":   fieldsReference(t, download(t, only, "/openapi.json")),
		"metrics.md":  metricsReference(t, only),
		"settings.md": settingsReference(t),
	} {
		path := "../../docs/reference/" + page
		have, err := os.ReadFile(path)
		must(t, err)
		byHand, _, _ := strings.Cut(string(have), generatedMark)
		want := []byte(byHand + generatedMark + generated)
		if *update {
			must(t, os.WriteFile(path, want, 0o644))
		} else if !slices.Equal(have, want) {
			t.Errorf("%s is stale. %s%s", page, generatedMark, diff.Diff(page, have, "generated", want))
		}
	}
}

func download(t *testing.T, from cluster.Node, path string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, from.API+path, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+from.Agents[0].Token)
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer func() { _ = reply.Body.Close() }()
	body, err := io.ReadAll(reply.Body)
	must(t, err)
	if reply.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", path, body)
	}
	return body
}

func commandsReference() string {
	var topics []topic
	var add func(cmd *cobra.Command)
	add = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() {
			topics = append(topics, commandTopic(cmd))
		}
		for _, child := range cmd.Commands() {
			add(child)
		}
	}
	var order []string
	for _, group := range helpGroups {
		order = append(order, group.commands...)
	}
	byName := map[string]*cobra.Command{}
	for _, newCommand := range commands {
		cmd := newCommand()
		byName[cmd.Name()] = cmd
		if !slices.Contains(order, cmd.Name()) {
			order = append(order, cmd.Name())
		}
	}
	for _, name := range order {
		add(byName[name])
	}
	return renderTopics("##", withCommon("Common flags", topics, "--json", "--stale", "--fresh", "--authority"))
}

func commandTopic(cmd *cobra.Command) topic {
	usage := "echomem " + strings.TrimSuffix(cmd.UseLine(), " [flags]")
	if cmd.Example != "" {
		usage += "\n\nExamples:\n" + cmd.Example
	}
	about := topic{title: cmd.CommandPath(), text: "```text\n" + usage + "\n```\n\n" + cmp.Or(cmd.Long, cmd.Short+".")}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		value, meaning := pflag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			meaning += " (default `" + f.DefValue + "`)"
		}
		if f.Shorthand != "" {
			meaning += " (also `-" + f.Shorthand + "`)"
		}
		if !f.Hidden {
			about.entries = append(about.entries, entry{"--" + f.Name, value, meaning})
		}
	})
	return about
}

func metricsReference(t *testing.T, from cluster.Node) string {
	download(t, from, "/v1/status") // the histogram has no series before a first call
	served := string(download(t, from, "/metrics"))
	page := tableHead("Name", "Type", "Meaning")
	for _, m := range regexp.MustCompile(`# HELP echomem_(\w+) (.*)\n# TYPE \w+ (\w+)\n\w+(\{.*\})?`).FindAllStringSubmatch(served, -1) {
		labels := regexp.MustCompile(`(,le)?="[^"]*"`).ReplaceAllString(m[4], "")
		page += tableRow("`"+m[1]+labels+"`", m[3], m[2])
	}
	return page
}

func settingsReference(t *testing.T) string {
	page := tableHead("Name", "Default", "Meaning")
	for field := range reflect.TypeFor[node.Settings]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.Tag.Get("doc") == "" {
			t.Errorf("the setting %s has no doc tag", name)
		}
		page += tableRow("`"+name+"`", field.Tag.Get("default"), field.Tag.Get("doc"))
	}
	return page
}
