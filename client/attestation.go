package client

import (
	"context"

	json "github.com/go-json-experiment/json/v1"
)

// Attestation is a node's signed word on a finding's count, for one file. It is the last line of a proof.
type Attestation struct {
	SHA256    string `json:"sha256" doc:"As it was given."`
	Finding   string `json:"finding"`
	Count     int    `json:"count"`
	OpenCount int    `json:"open_count"`
	View
	Stale     bool   `json:"stale" doc:"The node was catching up."`
	Enrolment []byte `json:"enrolment" doc:"The caller's. It names the node, which signs with the caller's key."`
	Signature []byte `json:"signature,omitempty"`
}

// SignedMessage returns the bytes that the signature covers.
func (a Attestation) SignedMessage() []byte {
	a.Signature = nil
	unsigned, _ := json.Marshal(a) // only a year past 9999 could fail
	return append([]byte("echomem proof 2\n"), unsigned...)
}

// Attest has the node sign a finding's present count, with the SHA-256 of a proof in hex.
func (c *Client) Attest(ctx context.Context, finding, sha256 string) (Attestation, error) {
	return read[Attestation](ctx, c, findingPath(finding)+"/attestation", params{}.text("sha256", sha256))
}
