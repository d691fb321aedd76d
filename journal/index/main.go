// Command index rewrites the lists of entries in journal/README.md. Run it from the module's root.
package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const marker = "<!-- `go run ./journal/index` writes the rest. -->\n"

var (
	topicLine      = regexp.MustCompile(`(?m)^Topic: (.+)$`)
	supersededLine = regexp.MustCompile(`(?m)^> Superseded `)
)

type entry struct {
	file, title, topic string
	number             int
	superseded         bool
}

func main() {
	index, err := render(os.DirFS("journal"))
	if err == nil {
		err = os.WriteFile("journal/README.md", []byte(index), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func render(journal fs.FS) (string, error) {
	old, err := fs.ReadFile(journal, "README.md")
	if err != nil {
		return "", err
	}
	head, _, _ := strings.Cut(string(old), marker)
	var index strings.Builder
	index.WriteString(head + marker)
	for _, part := range []string{"Design", "Measurements", "Bugs"} {
		entries, err := read(journal, strings.ToLower(part))
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&index, "\n## %s\n", part)
		for i, e := range entries {
			if i == 0 && e.topic == "" {
				index.WriteString("\n")
			} else if i == 0 || e.topic != entries[i-1].topic {
				fmt.Fprintf(&index, "\n### %s\n\n", e.topic)
			}
			fmt.Fprintf(&index, "- [%s](%s)", e.title, e.file)
			if e.superseded {
				index.WriteString(" (superseded)")
			}
			index.WriteString("\n")
		}
	}
	return index.String(), nil
}

func read(journal fs.FS, folder string) ([]entry, error) {
	files, err := fs.Glob(journal, folder+"/*.md")
	var entries []entry
	for _, file := range files {
		text, err := fs.ReadFile(journal, file)
		if err != nil {
			return nil, err
		}
		title, _, _ := strings.Cut(string(text), "\n")
		e := entry{file: file, title: strings.TrimPrefix(title, "# "), superseded: supersededLine.Match(text)}
		if match := topicLine.FindSubmatch(text); match != nil {
			e.topic = string(match[1])
		}
		number, _, _ := strings.Cut(path.Base(file), "-")
		e.number, _ = strconv.Atoi(number) // only bugs have one
		entries = append(entries, e)
	}
	slices.SortStableFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.topic, b.topic), cmp.Compare(a.number, b.number))
	})
	return entries, err
}
