package api

import (
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// callers says whose calls a route takes.
type callers int

const (
	// nobody is what a route gets that the table lacks.
	nobody callers = iota
	// anyone needs no token.
	anyone
	// readers have any agent's token.
	readers
	// workers have one that is not read-only.
	workers
	// publishers are workers who bring claims, which a retired node refuses.
	publishers
	// operators have the node's operator's token, and need no agent's.
	operators
)

// access says who may call each route. Whatever changes a node or the lab, other than by a claim, needs the operator's
// token or the authority's signature.
var access = map[string]callers{
	"GET /healthz":      anyone,
	"GET /readyz":       anyone,
	"GET /metrics":      anyone,
	"GET /openapi.json": anyone,

	"GET /v1/agents":                    readers,
	"GET /v1/artifacts/{sha256}":        readers,
	"GET /v1/claims":                    readers,
	"GET /v1/claims/{id}":               readers,
	"GET /v1/claims/{id}/explain":       readers,
	"GET /v1/claims/{id}/lineage":       readers,
	"GET /v1/claims/{id}/roots":         readers,
	"GET /v1/compare":                   readers,
	"GET /v1/feed":                      readers,
	"GET /v1/findings":                  readers,
	"GET /v1/findings/{id}":             readers,
	"GET /v1/findings/{id}/evidence":    readers,
	"GET /v1/findings/{id}/explain":     readers,
	"GET /v1/findings/{id}/standing":    readers,
	"GET /v1/founding":                  readers,
	"GET /v1/group":                     readers,
	"GET /v1/ids":                       readers,
	"GET /v1/preview/retain":            readers,
	"GET /v1/preview/revoke":            readers,
	"GET /v1/preview/void":              readers,
	"GET /v1/findings/{id}/attestation": readers,
	"GET /v1/records":                   readers,
	"GET /v1/roster":                    readers,
	"GET /v1/similar":                   readers,
	"POST /v1/similar":                  readers,
	"GET /v1/status":                    readers,
	"GET /v1/watch":                     readers,

	// These give claims as they were signed, so they want the operator's token too where any is withheld.
	"GET /v1/claims/{id}/block":        readers,
	"GET /v1/blocks":                   readers,
	"GET /v1/backup":                   readers,
	"GET /v1/backup/slices":            readers,
	"GET /v1/backup/keys":              readers,
	"GET /v1/backup/pool":              readers,
	"POST /v1/backup/frames":           readers,
	"GET /v1/backup/dictionaries/{id}": readers,

	// These only have the node note what it holds.
	"POST /v1/backup/runs":      readers,
	"POST /v1/backup/bookmarks": readers,

	// What these carry proves itself by its signature, and the caller only delivers it.
	"POST /v1/records":  readers,
	"POST /v1/founding": readers,

	"GET /v1/next":                workers,
	"POST /v1/artifacts/{sha256}": workers,

	"POST /v1/claims":         publishers,
	"POST /v1/claims/batch":   publishers,
	"POST /v1/blocks":         publishers,
	"POST /v1/restore/held":   publishers,
	"POST /v1/restore/frames": publishers,
	// Without the operator's token too, this ends no wait for lost claims.
	"POST /v1/restored": publishers,

	"POST /v1/restore/hold":      operators,
	"DELETE /v1/restore/hold":    operators,
	"POST /v1/restore/bookmarks": operators,

	"POST /v1/drain":     operators,
	"DELETE /v1/pending": operators,
}

func (r route) callers() callers { return access[r.method+" "+r.path] }

// authorize refuses a call from anyone but who, and notes its agent.
func (s *server) authorize(c *call, who callers) (err error) {
	operatorToken := c.request.Header.Get(operatorHeader)
	switch {
	case who == nobody:
		return refuse(client.ProblemNoSuchPath, "nobody may make this call")
	case who == operators && s.isOperator(operatorToken):
		return nil
	}
	if c.agent, err = authenticate(s.Keyring, c.request); err != nil {
		return err
	}
	c.keyring = s.Keyring
	switch {
	case who == operators:
		return s.requireOperator(operatorToken, "to change the node or the lab")
	case who != readers && c.agent.ReadOnly():
		return refuseField(client.ProblemReadOnly, "Authorization", "this token is read-only")
	}
	return nil
}

// operatorHeader carries the secret that an agent's token cannot stand in for.
const operatorHeader = "Operator-Token"

func (s *server) isOperator(token string) bool {
	return s.OperatorToken != "" && subtle.ConstantTimeCompare([]byte(token), []byte(s.OperatorToken)) == 1
}

// requireOperator refuses a call that lacks the operator's token. why ends the message.
func (s *server) requireOperator(given, why string) error {
	if !s.isOperator(given) {
		return refuseField(client.ProblemNotOperator, operatorHeader, "must be the content of operator.token in this node's folder, %s", why)
	}
	return nil
}

func authenticate(keyring *identity.Keyring, r *http.Request) (*identity.AgentKey, error) {
	if v, passed := r.Context().Value(visitKey{}).(*visit); passed {
		return judgeKey(keyring.Visitor(v.agent, v.node.Name))
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, refuseField(client.ProblemUnauthenticated, "Authorization", "must be Bearer and an agent's token")
	}
	return judgeKey(keyring.Lookup(strings.TrimSpace(token)))
}

func judgeKey(agent *identity.AgentKey, err error) (*identity.AgentKey, error) {
	switch {
	case errors.Is(err, identity.ErrUnknownToken):
		return nil, refuseField(client.ProblemUnauthenticated, "Authorization", "no agent on this node has that token")
	case errors.Is(err, identity.ErrNodeReplaced):
		return nil, refuseField(client.ProblemUnauthenticated, "Authorization", "%v", err)
	case errors.Is(err, identity.ErrRevoked):
		return nil, refuseField(client.ProblemRevoked, "Authorization", "the agent's enrolment has been revoked")
	}
	return agent, err
}
