//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A topic is a command, a call or an object. Its entries are its flags, parameters or fields.
type topic struct {
	title, text string
	entries     []entry
}

type entry struct{ name, kind, meaning string }

func (e entry) label() string {
	if e.kind == "" {
		return "`" + e.name + "`"
	}
	return fmt.Sprintf("`%s` (%s)", e.name, e.kind)
}

// withCommon puts a topic first that has the most used entry of each name.
func withCommon(title string, topics []topic, names ...string) []topic {
	uses, mostUsed := map[entry]int{}, map[string]entry{}
	for _, about := range topics {
		for _, e := range about.entries {
			uses[e]++
			if uses[e] > uses[mostUsed[e.name]] {
				mostUsed[e.name] = e
			}
		}
	}
	common := topic{title: title}
	for _, name := range names {
		common.entries = append(common.entries, mostUsed[name])
	}
	return append([]topic{common}, topics...)
}

// renderTopics describes each entry once. A later topic that has it too links to the first.
func renderTopics(heading string, topics []topic) (page string) {
	for i, about := range topics {
		page += paragraph(heading+" "+about.title) + paragraph(about.text)
		own, shared := shareWith(topics[:i], about.entries)
		var items, undescribed []string
		for _, e := range own {
			if e.meaning == "" {
				undescribed = append(undescribed, e.label())
			} else {
				items = append(items, e.label()+": "+e.meaning)
			}
		}
		if len(undescribed) > 0 {
			items = slices.Insert(items, 0, strings.Join(undescribed, ", "))
		}
		items = append(items, shared...)
		if len(items) > 0 {
			page += paragraph("- " + strings.Join(items, "\n- "))
		}
	}
	return page
}

// shareWith returns the entries that no earlier topic describes, and phrases that point to the rest.
func shareWith(earlier []topic, entries []entry) (own []entry, shared []string) {
	own = slices.Clone(entries)
	for i, other := range earlier {
		var names []string
		own = slices.DeleteFunc(own, func(e entry) bool {
			described := e.meaning != "" && slices.Contains(other.entries, e)
			if described {
				names = append(names, "`"+e.name+"`")
			}
			return described
		})
		list := strings.Join(names, ", ")
		switch {
		case len(names) == 0:
		case i == 0: // the common topic
			shared = append(shared, linkTo(other.title, list))
		case len(names) == len(other.entries) && len(names) > 1:
			shared = append(shared, "All of "+linkTo(other.title, other.title))
		default:
			shared = append(shared, list+" as in "+linkTo(other.title, other.title))
		}
	}
	return own, shared
}

var notInAnchors = regexp.MustCompile(`[^\w -]`)

func linkTo(title, text string) string {
	anchor := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
	return "[" + text + "](#" + anchor + ")"
}

func paragraph(text string) string {
	if text == "" {
		return ""
	}
	return "\n" + text + "\n"
}

func tableHead(titles ...string) string {
	return "\n" + tableRow(titles...) + strings.Repeat("| --- ", len(titles)) + "|\n"
}

func tableRow(cells ...string) (row string) {
	for _, cell := range cells {
		row += "| " + strings.ReplaceAll(cell, "|", `\|`) + " "
	}
	return row + "|\n"
}
