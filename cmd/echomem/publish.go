package main

import (
	"cmp"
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

// publishFlags builds the request of observe, relay, derive, retract or resolve.
type publishFlags struct {
	cmd          *cobra.Command
	request      client.Request
	confidence   float64
	bodyFile     string
	evidence     evidenceFlags
	allowPending bool
}

func newPublishFlags(cmd *cobra.Command, kind client.Kind) *publishFlags {
	p := &publishFlags{cmd: cmd, request: client.Request{Kind: kind}}
	flags := cmd.Flags()
	states := kind == client.Observe || kind == client.Derive
	flags.Func("at", "when: a `time` in RFC 3339 (default now); the same time gives the same id", func(text string) (err error) {
		p.request.At, err = client.ParseTime(text)
		return err
	})
	flags.Func("default-at", "the `time` to take as now, with which a publish that failed is repeated as the same claim", func(text string) (err error) {
		p.request.DefaultAt, err = client.ParseTime(text)
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("at", "default-at")
	if states || kind == client.Relay {
		flags.Float64Var(&p.confidence, "confidence", 0, "how sure you are, from 0 to 1")
	}
	if kind == client.Observe {
		flags.StringVar(&p.request.Run, "run", "", "the act of observing that this reports, such as a job's id; copies of one run count once")
		flags.StringVar(&p.request.Report, "report", "", "with --run: which of its reports this is, such as a file's hash; whoever gives that as a run has a copy")
		builtAtFlag(cmd, &p.request.BuiltAt)
	} else {
		flags.BoolVar(&p.allowPending, "allow-pending", false, "if the node lacks a parent, let the claim wait there for it")
	}
	if kind != client.Relay {
		flags.StringVar(&p.request.Body, "body", "", cmp.Or(map[client.Kind]string{client.Retract: "why", client.Resolve: "how it was dealt with"}[kind],
			"the details; required if there is no verdict"))
		flags.StringVar(&p.bodyFile, "body-file", "", "read the body from this file, or - for standard input")
		cmd.MarkFlagsMutuallyExclusive("body", "body-file")
	}
	if states {
		methodFlag(cmd, &p.request.Method)
		flags.StringVar(&p.request.Key, "key", "", "a name for what this says; once a claim of yours with that key, run or report is withdrawn, it stays so")
		flags.StringVar(&p.request.Finding, "finding", "", "in place of a subject and verdict, the `id` of the finding to join")
		flags.StringSliceVar(&p.request.About, "about", nil, "the `ids` of findings or claims that it concerns but does not rest on, such as the bug that a patch fixes; may be repeated")
		p.evidence.addTo(cmd)
	}
	return p
}

func methodFlag(cmd *cobra.Command, method *string) {
	cmd.Flags().StringVar(method, "method", "", "the `name` of the tool or model behind this; a finding counts the different ones")
}

func builtAtFlag(cmd *cobra.Command, builtAt *time.Time) {
	cmd.Flags().Func("built-at", "the `time` of the code under test, in RFC 3339; code from before a resolve reopens nothing", func(text string) (err error) {
		*builtAt, err = client.ParseTime(text)
		return err
	})
}

// publishStatement publishes with the arguments SUBJECT [VERDICT], or with --finding.
func (p *publishFlags) publishStatement(s *session, args []string) (err error) {
	switch joins := p.cmd.Flags().Changed("finding"); {
	case joins == (len(args) > 0):
		err = fmt.Errorf("give either a subject or --finding; usage: %s", p.cmd.UseLine())
	case joins:
		p.request.Finding, err = pasted.FindingID(p.request.Finding)
	case len(args) > 1:
		p.request.Subject, p.request.Verdict = args[0], args[1]
	default:
		p.request.Subject = args[0]
	}
	if err != nil {
		return err
	}
	return p.publish(s)
}

func (p *publishFlags) build(s *session) (client.Request, error) {
	p.evidence.session = s
	request := p.request
	if p.cmd.Flags().Changed("confidence") {
		request.Confidence = &p.confidence
	}
	var err error
	if request.Evidence, err = p.evidence.read(); err != nil {
		return request, err
	}
	if request.Parents, err = pasted.ClaimIDs(request.Parents...); err != nil {
		return request, err
	}
	if request.About, err = pasted.IDs(request.About...); err != nil {
		return request, fmt.Errorf("--about: %w", err)
	}
	if p.bodyFile != "" {
		request.Body, err = readBody(p.bodyFile)
	}
	return request, err
}

func (p *publishFlags) publish(s *session) error {
	request, err := p.build(s)
	if err != nil {
		return err
	}
	if request.At.IsZero() && request.DefaultAt.IsZero() {
		var now time.Time
		now, err = s.node.Now(s.ctx) // if the node is away, the advice below has this machine's time
		request.DefaultAt = now.Truncate(time.Microsecond)
	}
	node := s.node
	if !p.allowPending {
		node = node.With(client.RefuseMissing())
	}
	var published client.Claim
	if err == nil {
		published, err = node.Publish(s.ctx, request)
	}
	problem, refused := errors.AsType[*client.Problem](err)
	switch {
	case client.Temporary(err):
		advice := "add --default-at " + request.DefaultAt.Format(time.RFC3339Nano)
		if p.cmd.Flags().Changed("at") || p.cmd.Flags().Changed("default-at") {
			advice = "repeat this command"
		}
		return fmt.Errorf("the claim may or may not be kept; %s to try again without making a second: %w", advice, err)
	case refused && len(problem.Missing) > 0:
		return codedError{fmt.Errorf("nothing was published; check these ids, which the node has not accepted, or pass --allow-pending to wait for them:\n%s",
			strings.Join(problem.Missing, "\n")), exitNotHeld}
	case err != nil:
		return err
	case published.Kind == client.Resolve && published.Retracted:
		return errResolveWithdrawn
	}
	return s.answerClaim(published, false)
}

var errResolveWithdrawn = errors.New("this very resolve was made before, and has been withdrawn, so it closes nothing; to resolve again, give another --body")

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
