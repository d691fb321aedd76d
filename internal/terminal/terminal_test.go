package terminal

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const hostile = "a\x1b[2J\r\nb\u009b\u202e\x7f\U000e0041é"

func TestTextStaysText(t *testing.T) {
	const want = `a\x1b[2J\r\nb\u009b\u202e\x7f\U000e0041é`
	var out strings.Builder
	Printf(&out, "%s %v", hostile, errors.New(hostile))
	if out.String() != want+" "+want+"\n" {
		t.Errorf("got %q", out.String())
	}
	out.Reset()
	Quote(&out, " ", "one\r\n\ttwo\x1b\n")
	if want := " | one\n |     two\\x1b\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func TestJSONIsSafeAndLossless(t *testing.T) {
	var out strings.Builder
	if err := JSON(&out, hostile); err != nil {
		t.Fatal(err)
	}
	var back string
	if err := json.Unmarshal([]byte(out.String()), &back); err != nil || back != hostile {
		t.Errorf("read back %q, %v", back, err)
	}
	if strings.ContainsFunc(strings.TrimSuffix(out.String(), "\n"), hidden) {
		t.Errorf("hidden characters in %q", out.String())
	}
}

func TestTableAlignsWideCharacters(t *testing.T) {
	var table Table
	table.Row("漏洞", 1)
	table.Row("a\t", 22)
	var out strings.Builder
	table.Print(&out)
	if want := "漏洞  1\na\\t   22\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func TestProgressInALogIsSparse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		progress := NewProgress(&out, "done")
		for second := range int64(12) {
			progress.Set(second, 20)
			time.Sleep(time.Second)
		}
		if want := "5 done (25%)\n10 done (50%)\n"; out.String() != want {
			t.Errorf("got %q, want %q", out.String(), want)
		}
	})
}

func TestNoInvisibleCharacterIsWrittenRaw(t *testing.T) {
	const text, want = "\u200c\u200d\ufe0f\U000e0100\u3164\u034f\u180b\uffa0", `\u200c\u200d\ufe0f\U000e0100\u3164\u034f\u180b\uffa0`
	if got := Line(text); got != want {
		t.Errorf("got %+q, want %s", got, want)
	}
	var out strings.Builder
	if err := JSON(&out, text); err != nil || strings.ContainsAny(out.String(), text) {
		t.Errorf("got %+q, %v", out.String(), err)
	}
}
