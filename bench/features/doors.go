package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"

	"tallowreach.example/echomem/client"
)

// httpDoor is the floor: a kept connection, and a reply that is read but not parsed.
func httpDoor(node *client.Client) door {
	return door{name: "HTTP", call: func(ctx context.Context, feature string, in input) (string, error) {
		if feature == "watch" {
			return firstEvent(ctx, node, in)
		}
		method, path, body := httpCall(feature, in)
		if in.Search != "" {
			return searchPages(func(after string) (string, error) {
				return exchange(ctx, feature, method, path+"&after="+url.QueryEscape(after), nil)
			})
		}
		return exchange(ctx, feature, method, path, body)
	}}
}

func firstEvent(ctx context.Context, node *client.Client, in input) (string, error) {
	stream, err := node.Watch(ctx, client.Threshold{MinCount: in.MinCount}, "")
	if err != nil {
		return "", err
	}
	defer stream.Close()
	var event []byte
	for len(event) == 0 && err == nil {
		event, err = stream.NextJSON()
	}
	return string(event), err
}

// searchPages follows short pages, so that a search is timed to its end.
func searchPages(fetch func(after string) (string, error)) (string, error) {
	found := []json.RawMessage{}
	for after := ""; ; {
		var page struct {
			Findings []json.RawMessage
			Next     string
		}
		reply, err := fetch(after)
		if err == nil {
			err = json.Unmarshal([]byte(reply), &page)
		}
		found, after = append(found, page.Findings...), page.Next
		if err != nil || after == "" || len(found) >= pageSize {
			return encode(found), err
		}
	}
}

func exchange(ctx context.Context, feature, method, path string, body []byte) (string, error) {
	req, err := http.NewRequestWithContext(ctx, method, os.Getenv("ECHOMEM_API")+path, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	req.Header.Set("Authorization", "Bearer "+os.Getenv("ECHOMEM_TOKEN"))
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer func() { _ = resp.Body.Close() }()
	reply, err := io.ReadAll(resp.Body)
	switch {
	case resp.StatusCode >= http.StatusMultipleChoices:
		return "", fmt.Errorf("%s: %s", resp.Status, reply)
	case feature == "batch":
		return storedAnswer(string(reply)), err
	}
	return string(reply), err
}

func httpCall(feature string, in input) (method, path string, body []byte) {
	switch feature {
	case "observe", "about", "relay", "derive", "resolve":
		return http.MethodPost, "/v1/claims", []byte(encode(request(feature, in)))
	case "batch":
		return http.MethodPost, "/v1/claims/batch", []byte(encode(map[string]any{"claims": batch(in)}))
	case "show":
		path = "/v1/claims/" + in.A
	case "roots":
		path = "/v1/claims/" + in.A + "/roots"
	case "finding":
		path = "/v1/findings/" + in.Finding
	case "claims":
		filter := "&finding=" + in.Finding
		if in.Agent != "" {
			filter = "&agent=" + url.QueryEscape(in.Agent)
		}
		path = fmt.Sprint("/v1/claims?limit=", pageSize, filter)
	case "explain claim":
		path = "/v1/claims/" + in.A + "/explain"
	case "findings":
		query := url.Values{}
		for name, value := range findingFilters(in) {
			query.Set(name, fmt.Sprint(value))
		}
		path = "/v1/findings?" + query.Encode()
	case "explain":
		path = "/v1/findings/" + in.Finding + "/explain"
	case "compare":
		path = "/v1/compare?a=" + in.A + "&b=" + in.B
	case "status":
		path = "/v1/status"
	}
	return http.MethodGet, path, nil
}

// findingFilters uses the names that HTTP and MCP share.
func findingFilters(in input) map[string]any {
	switch {
	case in.Subject != "":
		return map[string]any{"limit": pageSize, "subject": in.Subject}
	case in.Search != "":
		return map[string]any{"limit": pageSize, "q": in.Search}
	case in.Open:
		return map[string]any{"limit": pageSize, "min_count": in.MinCount, "open": true}
	case in.Prefix != "":
		return map[string]any{"limit": pageSize, "prefix": in.Prefix}
	}
	return map[string]any{"limit": pageSize, "min_count": in.MinCount}
}

// goDoor's times include encoding the answer again, to check it.
func goDoor(node *client.Client) door {
	return door{name: "Go", call: func(ctx context.Context, feature string, in input) (string, error) {
		switch feature {
		case "observe", "about", "relay", "derive", "resolve":
			return encoded(node.Publish(ctx, request(feature, in)))
		case "batch":
			results, err := encoded(node.PublishBatch(ctx, batch(in)))
			return storedAnswer(results), err
		case "show":
			return encoded(node.Claim(ctx, in.A))
		case "roots":
			return encoded(node.Roots(ctx, in.A))
		case "finding":
			return encoded(node.Finding(ctx, in.Finding))
		case "claims":
			return encoded(node.Claims(ctx, client.ClaimQuery{Finding: in.Finding, Agent: in.Agent, Limit: pageSize}))
		case "explain claim":
			return encoded(node.ExplainClaim(ctx, in.A))
		case "findings":
			return encoded(node.FirstFindings(ctx, client.FindingQuery{Search: in.Search, Subject: in.Subject, Prefix: in.Prefix, MinCount: in.MinCount, Open: in.Open, Limit: pageSize}))
		case "explain":
			return encoded(node.ExplainFinding(ctx, in.Finding))
		case "compare":
			return encoded(node.Compare(ctx, in.A, in.B))
		case "watch":
			stream, err := node.Watch(ctx, client.Threshold{MinCount: in.MinCount}, "")
			if err != nil {
				return "", err
			}
			defer stream.Close()
			return encoded(stream.Next())
		}
		return encoded(node.Status(ctx))
	}}
}

func encoded[T any](answer T, err error) (string, error) { return encode(answer), err }

func encode(value any) string {
	text, _ := json.Marshal(value) // the API's types always encode
	return string(text)
}
