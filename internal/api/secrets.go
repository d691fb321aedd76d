package api

import "cmp"

// checkBeforePassing refuses a call that would show a peer a token or a key. The peer gets the call as it came, and so
// also what no claim would hold: a question, a field that is only hashed, or a request that does not parse.
func (c *call) checkBeforePassing(body []byte) error {
	if secret := cmp.Or(c.keyring.SecretIn(c.request.URL.RequestURI()), c.keyring.SecretInFile(body)); secret != "" {
		return invalid("request", "holds %s, and this node is catching up and would pass it to a peer; take it out", secret)
	}
	return nil
}
