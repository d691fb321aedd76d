package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
)

// publishFlags builds the request of observe, relay or derive.
type publishFlags struct {
	cmd          *cobra.Command
	request      client.Request
	confidence   float64
	bodyFile     string
	evidence     []string
	allowPending bool
}

func newPublishFlags(cmd *cobra.Command, kind client.Kind) *publishFlags {
	p := &publishFlags{cmd: cmd, request: client.Request{Kind: kind}}
	flags := cmd.Flags()
	flags.Float64Var(&p.confidence, "confidence", 0, "how sure you are, from 0 to 1")
	flags.Func("at", "when: a `time` in RFC 3339 (default now); the same time gives the same id", func(text string) (err error) {
		p.request.At, err = parseTime(text)
		return err
	})
	if kind != client.Observe {
		flags.BoolVar(&p.allowPending, "allow-pending", false, "if the node lacks a parent, let the claim wait there for it")
	}
	if kind != client.Relay {
		flags.StringVar(&p.request.Body, "body", "", "the details; required if there is no verdict")
		flags.StringVar(&p.bodyFile, "body-file", "", "read the body from this file, or - for standard input")
		flags.StringArrayVarP(&p.evidence, "evidence", "e", nil, "URI, sha256:HEX or URI,sha256:HEX; may be repeated")
		cmd.MarkFlagsMutuallyExclusive("body", "body-file")
	}
	return p
}

// statement takes the arguments SUBJECT [VERDICT].
func (p *publishFlags) statement(args []string) {
	p.request.Subject = args[0]
	if len(args) > 1 {
		p.request.Verdict = args[1]
	}
}

func (p *publishFlags) build() (client.Request, error) {
	request := p.request
	if p.cmd.Flags().Changed("confidence") {
		request.Confidence = &p.confidence
	}
	if request.At.IsZero() {
		request.At = time.Now().UTC().Truncate(time.Microsecond)
	}
	for _, text := range p.evidence {
		request.Evidence = append(request.Evidence, parseEvidence(text))
	}
	var err error
	if request.Parents, err = pasted.ClaimIDs(request.Parents...); err != nil {
		return request, err
	}
	if p.bodyFile != "" {
		request.Body, err = readBody(p.bodyFile)
	}
	return request, err
}

func (p *publishFlags) publish(s *session) error {
	request, err := p.build()
	if err != nil {
		return err
	}
	node := s.node
	if !p.allowPending {
		node = node.With(client.RefuseMissing())
	}
	published, err := node.Publish(s.ctx, request)
	problem, refused := errors.AsType[*client.Problem](err)
	switch {
	case client.Temporary(err):
		return fmt.Errorf("the claim may or may not be kept; add --at %s to try again without making a second: %w", request.At.Format(time.RFC3339Nano), err)
	case refused && len(problem.Missing) > 0:
		return codedError{fmt.Errorf("nothing was published; check these ids, which the node has not accepted, or pass --allow-pending to wait for them:\n%s",
			strings.Join(problem.Missing, "\n")), exitNotHeld}
	case err != nil:
		return err
	}
	return s.answerClaim(published, false)
}

func readBody(path string) (string, error) {
	file, err := openInput(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	body, err := io.ReadAll(io.LimitReader(file, claim.MaxBody+1))
	if len(body) > claim.MaxBody {
		return "", errors.New("body: the file is longer than the limit of 64 KiB; give it as evidence instead")
	}
	return string(body), err
}
