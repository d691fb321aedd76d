// Package demo tells the product's story on a throwaway lab, and checks it.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/load"
)

const (
	nodes         = 5
	agentsPerNode = 9
	relays        = 40
	subject       = "libwebp 1.3.1: BuildHuffmanTable"
	verdict       = "exploitable"
	// patience is how long the nodes may take to agree after each step.
	patience = 20 * time.Second
)

// story holds what has been published so far.
type story struct {
	out      io.Writer
	lab      load.Lab
	claims   int          // published so far; the agents take turns
	second   client.Claim // the second observation
	secondBy *client.Client
	rumour   client.Claim // the first observation
	summary  client.Claim // derived from all its relays
}

// answers are what one node says about the story.
type answers struct {
	summaryCount, findingCount, messages int
}

// Run tells the story to out. It fails if any node gives a wrong number.
func Run(ctx context.Context, out io.Writer) (err error) {
	s := &story{out: out}
	defer func() { err = errors.Join(err, s.lab.Close()) }()
	began := time.Now()
	s.say("Starting %d nodes, each a process with its own disk, and %d agents.", nodes, nodes*agentsPerNode)
	if err := s.lab.Start(ctx, cluster.Plan{Nodes: nodes, AgentsPerNode: agentsPerNode}); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{s.echo, s.corroborate, s.crash, s.importReport, s.retract} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	s.say("\nEvery number was read from the running nodes, and was right. That took %.1f s.", time.Since(began).Seconds())
	return nil
}

func (s *story) echo(ctx context.Context) (err error) {
	s.say("\n1. An echo")
	if s.rumour, err = s.publish(ctx, observation("The fuzzer's input overflows the table.", "file:///fuzz/crash-7f3a")); err != nil {
		return err
	}
	s.say("   %s observes that %q is %s.", s.rumour.Agent, subject, verdict)
	heard := []string{s.rumour.ID}
	for i := range relays {
		relay, err := s.publish(ctx, client.Request{Kind: client.Relay, Parents: []string{heard[i/3]}})
		if err != nil {
			return err
		}
		heard = append(heard, relay.ID)
	}
	s.summary, err = s.publish(ctx, client.Request{
		Kind: client.Derive, Parents: heard[1:], Subject: subject, Verdict: verdict, Body: "Forty agents say so.",
	})
	if err != nil {
		return err
	}
	s.say("   %d other agents relay it to one another, and %s sums up all that they said.", relays, s.summary.Agent)
	return s.show(ctx, answers{summaryCount: 1, findingCount: 1, messages: relays + 2})
}

func (s *story) corroborate(ctx context.Context) (err error) {
	s.say("\n2. A second observation")
	s.secondBy = s.nextAgent()
	if s.second, err = s.publish(ctx, observation("Reproduced with a hand-made image.", "file:///repro/overflow.webp")); err != nil {
		return err
	}
	s.say("   %s reproduces the crash for itself. The summary still rests on one observer.", s.second.Agent)
	return s.show(ctx, answers{summaryCount: 1, findingCount: 2, messages: relays + 3})
}

func (s *story) crash(ctx context.Context) error {
	s.say("\n3. A crash")
	s.lab.Processes[0].Kill()
	s.say("   %s, where the first observation was made, is killed with SIGKILL.", s.lab.Nodes[0].Name)
	relay, err := s.publish(ctx, client.Request{Kind: client.Relay, Parents: []string{s.summary.ID}})
	if err != nil {
		return err
	}
	s.say("   %s relays the summary meanwhile. %s is started again, and catches up.", relay.Agent, s.lab.Nodes[0].Name)
	if err := s.lab.Restart(ctx, 0); err != nil {
		return err
	}
	return s.show(ctx, answers{summaryCount: 1, findingCount: 2, messages: relays + 4})
}

func (s *story) retract(ctx context.Context) error {
	s.say("\n5. A retraction")
	if _, err := s.secondBy.Retract(ctx, s.second.ID, "My build had a patch of its own."); err != nil {
		return err
	}
	s.claims++
	s.say("   %s finds that its reproduction was mistaken, and retracts it. The finding's count falls.", s.second.Agent)
	return s.show(ctx, answers{summaryCount: 1, findingCount: 1, messages: relays + 5})
}

func observation(body, evidence string) client.Request {
	return client.Request{
		Kind: client.Observe, Subject: subject, Verdict: verdict, Body: body, Evidence: []client.Evidence{{URI: evidence}},
	}
}

// publish has the next agent speak, on the next node. A claim that outruns its
// parent is pending there until the parent arrives.
func (s *story) publish(ctx context.Context, request client.Request) (client.Claim, error) {
	agent := s.nextAgent()
	s.claims++
	return agent.Publish(ctx, request)
}

func (s *story) nextAgent() *client.Client {
	return s.lab.Nodes[s.claims%nodes].Client(s.claims / nodes % agentsPerNode)
}

// show waits until the nodes hold the same claims, then prints and checks each one's answers.
func (s *story) show(ctx context.Context, want answers) error {
	digest, err := s.awaitAgreement(ctx)
	if err != nil {
		return err
	}
	s.say("\n     node   messages  the summary's count  the finding's count  digest")
	for _, node := range s.lab.Nodes {
		got, err := s.ask(ctx, node.Client(0))
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		s.say("     %s  %8d  %19d  %19d  %.8s", node.Name, got.messages, got.summaryCount, got.findingCount, digest)
		if got != want {
			return fmt.Errorf("%s answers %+v, and should answer %+v", node.Name, got, want)
		}
	}
	return nil
}

func (s *story) ask(ctx context.Context, node *client.Client) (answers, error) {
	summary, err := node.Claim(ctx, s.summary.ID)
	if err != nil {
		return answers{}, err
	}
	if summary.Count == nil {
		return answers{}, errors.New("the summary is still pending")
	}
	finding, err := node.Finding(ctx, s.rumour.Finding)
	return answers{*summary.Count, finding.Count, finding.Claims}, err
}

// awaitAgreement returns the digest that all nodes have once they hold every claim.
func (s *story) awaitAgreement(ctx context.Context) (string, error) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		holders := map[string]int{}
		for _, node := range s.lab.Nodes {
			status, err := node.Client(0).Status(ctx)
			if err != nil {
				return "", fmt.Errorf("%s: %w", node.Name, err)
			}
			if status.Claims == uint64(s.claims) {
				holders[status.Digest]++
			}
			if holders[status.Digest] == nodes {
				return status.Digest, nil
			}
		}
	}
	return "", fmt.Errorf("the nodes did not agree on all %d claims within %v", s.claims, patience)
}

func (s *story) say(format string, args ...any) { terminal.Printf(s.out, format, args...) }
