// Command index rewrites the lists of entries in journal/README.md and journal/bugs.md. Run it from the module's root.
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
	secondColumn   = regexp.MustCompile(`(?m)^\|[^|\n]*\|[^|\n]*\|`)
)

type entry struct {
	file, title, topic string
	number             int
	superseded         bool
}

// pages has what writes the rest of each page.
var pages = map[string]func(fs.FS, *strings.Builder) error{"README.md": listDecisions, "bugs.md": listBugs}

func main() {
	for page := range pages {
		index, err := render(os.DirFS("journal"), page)
		if err == nil {
			err = os.WriteFile(path.Join("journal", page), []byte(index), 0o644)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

func render(journal fs.FS, page string) (string, error) {
	old, err := fs.ReadFile(journal, page)
	if err != nil {
		return "", err
	}
	head, _, _ := strings.Cut(string(old), marker)
	var index strings.Builder
	index.WriteString(head + marker)
	err = pages[page](journal, &index)
	return index.String(), err
}

func listDecisions(journal fs.FS, index *strings.Builder) error {
	for _, part := range []string{"Design", "Measurements"} {
		entries, err := read(journal, strings.ToLower(part))
		if err != nil {
			return err
		}
		list(index, part, entries)
	}
	return nil
}

// listBugs takes an entry for open if a row of the table of open bugs links to it from its second column.
func listBugs(journal fs.FS, index *strings.Builder) error {
	table, err := fs.ReadFile(journal, "measurements/open-bugs.md")
	if err != nil {
		return err
	}
	links := strings.Join(secondColumn.FindAllString(string(table), -1), "")
	entries, err := read(journal, "bugs")
	var open, closed []entry
	for _, e := range entries {
		if strings.Contains(links, "../"+e.file) {
			open = append(open, e)
		} else {
			closed = append(closed, e)
		}
	}
	list(index, "Open", open)
	list(index, "Closed", closed)
	return err
}

func list(index *strings.Builder, heading string, entries []entry) {
	fmt.Fprintf(index, "\n## %s\n", heading)
	for i, e := range entries {
		if i == 0 && e.topic == "" {
			index.WriteString("\n")
		} else if i == 0 || e.topic != entries[i-1].topic {
			fmt.Fprintf(index, "\n### %s\n\n", e.topic)
		}
		fmt.Fprintf(index, "- [%s](%s)", e.title, e.file)
		if e.superseded {
			index.WriteString(" (superseded)")
		}
		index.WriteString("\n")
	}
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
