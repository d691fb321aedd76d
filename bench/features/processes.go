package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// commandDoor starts a process for each call, as a user would.
func commandDoor(binary string) door {
	return door{name: "command", call: func(ctx context.Context, feature string, in input) (string, error) {
		if feature == "roots" || feature == "finding" || feature == "claims" {
			return "", errNotOffered // or only with much else
		}
		cmd := exec.CommandContext(ctx, binary, append(commandArgs(feature, in), "--json")...)
		cmd.Stderr = os.Stderr
		if feature == "batch" {
			var lines strings.Builder
			for _, request := range batch(in) {
				lines.WriteString(encode(request) + "\n")
			}
			cmd.Stdin = strings.NewReader(lines.String())
		}
		answer, err := cmd.Output()
		return string(answer), err
	}}
}

func commandArgs(feature string, in input) []string {
	args := []string{feature}
	switch feature {
	case "observe":
		return append(args, in.Subject, verdict, "-e", in.Subject)
	case "about":
		return append(commandArgs("observe", in), "--about", in.A+","+in.B)
	case "derive":
		return append(args, in.Subject, verdict, "--from", in.A+","+in.B)
	case "batch":
		return []string{"import", "-", "--mine"}
	case "relay", "show":
		return append(args, in.A)
	case "findings":
		for name, value := range findingFilters(in) {
			args = append(args, fmt.Sprintf("--%s=%v", strings.NewReplacer("_", "-", "q", "search").Replace(name), value))
		}
	case "explain", "resolve":
		return append(args, in.Finding)
	case "explain claim":
		return []string{"explain", in.A}
	case "compare":
		return append(args, in.A, in.B)
	case "watch":
		return append(args, "--limit=1", fmt.Sprint("--min-count=", in.MinCount))
	}
	return args
}

// mcpDoor keeps one server running. Its tools do more than the calls they are
// compared with: each answer also gives the finding's rivals and witnesses.
func mcpDoor(ctx context.Context, binary string) (door, error) {
	transport := &mcp.CommandTransport{Command: exec.Command(binary, "mcp")}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "features"}, nil).Connect(ctx, transport, nil)
	if err != nil {
		return door{}, err
	}
	return door{name: "MCP", close: session.Close, call: func(ctx context.Context, feature string, in input) (string, error) {
		params := toolCall(feature, in)
		if params == nil {
			return "", errNotOffered
		}
		if in.Search == "" {
			return callTool(ctx, session, params)
		}
		return searchPages(func(after string) (string, error) {
			params.Arguments.(map[string]any)["after"] = after
			return callTool(ctx, session, params)
		})
	}}, nil
}

func callTool(ctx context.Context, session *mcp.ClientSession, params *mcp.CallToolParams) (string, error) {
	result, err := session.CallTool(ctx, params)
	if err != nil {
		return "", err
	}
	text := result.Content[len(result.Content)-1].(*mcp.TextContent).Text
	if result.IsError {
		return "", errors.New(text)
	}
	return text, nil
}

func toolCall(feature string, in input) *mcp.CallToolParams {
	type arguments = map[string]any
	r := request(feature, in)
	return map[string]*mcp.CallToolParams{
		"observe":  {Name: "observe", Arguments: arguments{"subject": r.Subject, "verdict": r.Verdict, "evidence": r.Evidence}},
		"about":    {Name: "observe", Arguments: arguments{"subject": r.Subject, "verdict": r.Verdict, "evidence": r.Evidence, "about": r.About}},
		"resolve":  {Name: "resolve", Arguments: arguments{"finding": in.Finding}},
		"relay":    {Name: "relay", Arguments: arguments{"parent": in.A}},
		"derive":   {Name: "derive", Arguments: arguments{"subject": r.Subject, "verdict": r.Verdict, "parents": r.Parents}},
		"show":     {Name: "explain", Arguments: arguments{"id": in.A}},
		"findings": {Name: "search", Arguments: findingFilters(in)},
		"explain":  {Name: "explain", Arguments: arguments{"id": in.Finding}},
		"compare":  {Name: "compare", Arguments: arguments{"a": in.A, "b": in.B}},
	}[feature]
}

// pythonDoor keeps one interpreter running door.py, which answers a line for each line.
func pythonDoor(python string) (door, error) {
	cmd := exec.Command(python, "bench/features/door.py")
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH=python"), os.Stderr
	calls, err := cmd.StdinPipe()
	if err != nil {
		return door{}, err
	}
	pipe, err := cmd.StdoutPipe()
	if err != nil {
		return door{}, err
	}
	if err := cmd.Start(); err != nil {
		return door{}, err
	}
	answers := bufio.NewReader(pipe)
	if _, err := answers.ReadString('\n'); err != nil { // it says when it has started
		return door{}, fmt.Errorf("door.py did not start: %w", cmd.Wait())
	}
	return door{
		name:  "Python",
		close: func() error { return errors.Join(calls.Close(), cmd.Wait()) },
		call: func(_ context.Context, feature string, in input) (string, error) {
			if _, err := fmt.Fprintln(calls, encode([]any{feature, in})); err != nil {
				return "", err
			}
			answer, err := answers.ReadString('\n')
			if feature == "batch" {
				return storedAnswer(answer), err
			}
			return answer, err
		},
	}, nil
}
