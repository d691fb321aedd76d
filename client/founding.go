package client

import "context"

// Challenge is what the authority signs to found a lab. Only this run of this node accepts it.
type Challenge struct {
	Challenge string `json:"challenge"`
}

// Founding is the authority's word that empty disks may begin the lab.
type Founding struct {
	Again     bool   `json:"again,omitempty" doc:"It holds even if the lab has run before."`
	Signature []byte `json:"signature"`
}

// Founded is the reply to a founding, or to the end of a restore.
type Founded struct {
	Waited bool `json:"waited" doc:"The node's disk was empty or had lost claims, and now counts as whole."`
}

// Found lets empty disks begin the lab. sign returns the authority's signature for a challenge.
func (c *Client) Found(ctx context.Context, again bool, sign func(challenge string, again bool) []byte) (Founded, error) {
	asked, err := get[Challenge](ctx, c, "/v1/founding", nil)
	if err != nil {
		return Founded{}, err
	}
	return post[Founded](ctx, c, "/v1/founding", nil, Founding{Again: again, Signature: sign(asked.Challenge, again)})
}

// Restored tells the node that a whole backup has been imported, so that it need no longer wait for what it has lost.
func (c *Client) Restored(ctx context.Context) (Founded, error) {
	return post[Founded](ctx, c, "/v1/restored", nil, struct{}{})
}
