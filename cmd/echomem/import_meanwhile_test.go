package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer"
)

func TestAPipedLogHeedsWhatWasSaidWhileItWasOpen(t *testing.T) {
	t.Parallel()
	_, nodes := startMCPCluster(t, 1)
	// A step is an agent, and what it does: i imports the crashes that follow, | writes them to its pipe, and . closes that.
	// r retracts its claims, and s resolves the finding. An agent in upper case gives --run, and d gives --copy.
	for number, c := range []struct {
		steps       string
		count, open int
	}{
		{"d|1 ai1 d|2 ai12 d.", 1, 1},
		{"ai1 d|12 ai12 d.", 1, 1},
		{"d|1 ai1 d|23 ai12 d.", 1, 1},
		{"b|1 c|1 c|2 b|2 b. c.", 1, 1},
		{"bi3 b|12 ai12 b.", 1, 1},
		{"ai1 b|123 ai12 b.", 2, 2},
		{"ai1 B|12 ai12 b.", 2, 2},
		{"b|1 ai1 b|2 ai12 ar b.", 1, 1},
		{"ai1 a|2 ar a.", 0, 0},
		{"ai1 a|23 ar a. ai123", 0, 0},
		{"ai1 A|23 ar a. ai123", 0, 0},
		{"ai1 a|2 ar a|3 a.", 1, 1},
		{"ai1 ar a|2 a.", 1, 1},
		{"ai1 b|2 ar b.", 1, 1},
		{"ai1 a|2 as a.", 1, 1}, // the resolver had not seen it
		{"ai1 a|2 as a|3 a.", 1, 1},
	} {
		var finding string
		pipes, ends, claims := map[byte]*io.PipeWriter{}, map[byte]chan error{}, map[byte]string{}
		for step := range strings.FieldsSeq(c.steps) {
			who, options, log := step[0]|0x20, importer.Options{Author: importer.Mine, Project: fmt.Sprint("p", number)}, ""
			if who != step[0] {
				options.Run = "job"
			} else if who == 'd' {
				options.Author = importer.Copy
			}
			for _, pid := range step[2:] {
				log += fmt.Sprintf("==%c==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n", pid)
			}
			node := nodes[0].Node.Client(int(min(who, 'c') - 'a'))
			take := func(file io.Reader, onClaim func(importer.Receipt)) error {
				source, err := importer.Open("-", file, options)
				if err != nil {
					return err
				}
				im := importer.Import{OnClaim: onClaim, OnRefusal: func(importer.Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
				err = im.Publish(t.Context(), node, source)
				if im.Summary.Refused > 0 {
					t.Error(im.Summary.Errors)
				}
				return err
			}
			var err error
			switch step[1] {
			case 'i':
				err = take(strings.NewReader(log), func(r importer.Receipt) { claims[who], finding = r.ID, r.Finding })
			case '|':
				if pipes[who] == nil {
					out, in := io.Pipe()
					end := make(chan error, 1)
					pipes[who], ends[who] = in, end
					go func() { end <- take(out, func(r importer.Receipt) { finding = r.Finding }) }()
				}
				if _, err = io.WriteString(pipes[who], log); err == nil {
					_, err = io.WriteString(pipes[who], "\n") // which is read only once the log's time is noted
				}
			case '.':
				must(t, pipes[who].Close())
				err = <-ends[who]
			case 'r':
				_, err = node.Publish(t.Context(), client.Request{Kind: client.Retract, Parents: []string{claims[who]}})
			case 's':
				_, err = node.Publish(t.Context(), client.Request{Kind: client.Resolve, Parents: []string{claims[who]}})
			}
			must(t, err)
		}
		f, err := nodes[0].Node.Client(0).Finding(t.Context(), finding)
		must(t, err)
		if f.Count != c.count || f.OpenCount != c.open {
			t.Errorf("%s: the count is %d, and %d open; want %d and %d", c.steps, f.Count, f.OpenCount, c.count, c.open)
		}
	}
}
