// Package severity rates findings, so that the gravest are verified first. No count depends on it.
package severity

import (
	"slices"
	"strings"
)

// Level says how grave a finding is. A greater one is graver.
type Level uint8

// The levels. Low is that of a finding about which nothing is known.
const (
	Note Level = iota
	Low
	Medium
	High
	Critical
	Levels = int(Critical) + 1
)

var names = [Levels]string{"note", "low", "medium", "high", "critical"}

const label = "Severity: "

// Append ends a body with the line that states a level, such as "Severity: high".
func (l Level) Append(body string) string {
	if body != "" {
		body += "\n"
	}
	return body + label + names[l]
}

// WildWrite is what a sanitizer says of a write that misses every red zone, whose subject has only the signal.
const WildWrite = "The signal is caused by a WRITE memory access."

// faults has the kinds of fault that are more or less grave than other crashes, as an import spells them.
var faults = map[string]Level{
	"WRITE": Critical, "heap-use-after-free": Critical, "use-after-free": Critical, "double-free": Critical, "bad-free": Critical,
	"heap-buffer-overflow": High, "stack-buffer-overflow": High, "global-buffer-overflow": High, "SEGV": High, "panic": High, "crash": High,
	"memory-leak": Medium, "thread-leak": Medium, "timeout": Medium, "out-of-memory": Medium, "allocation-size-too-big": Medium,
}

// Of rates a finding by one of its claims. A level that the body states wins.
// For example, "png heap-buffer-overflow WRITE read.c copy_row < main" is Critical, and the same with READ is High.
func Of(subject, verdict, body string) Level {
	body = strings.TrimSpace(body)
	if name, stated := strings.CutPrefix(body[strings.LastIndexByte(body, '\n')+1:], label); stated {
		if level := slices.Index(names[:], name); level >= 0 {
			return Level(level)
		}
	}
	if verdict == "exploitable" || strings.Contains(body, WildWrite) {
		return Critical
	}
	level := Low
	for word := range strings.FieldsSeq(subject) {
		if word == "<" { // the rest are callers
			break
		}
		level = max(level, faults[word])
	}
	if isCrash := strings.Contains(subject, " < ") || isCrashReport(body); isCrash && level == Low {
		return High
	}
	return level
}

// isCrashReport reports whether a body starts as an imported crash's does, with "AddressSanitizer: " or "Go: ".
func isCrashReport(body string) bool {
	tool, _, _ := strings.Cut(body, ": ")
	return strings.HasSuffix(tool, "Sanitizer") || tool == "libFuzzer" || tool == "Go" || tool == "Rust"
}
