package api

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/mesh"
)

func routesOf(s *server) (routes []string) {
	for path, item := range s.huma.OpenAPI().Paths {
		for method, served := range map[string]bool{"GET": item.Get != nil, "POST": item.Post != nil, "DELETE": item.Delete != nil} {
			if served {
				routes = append(routes, method+" "+path)
			}
		}
	}
	slices.Sort(routes)
	return routes
}

func TestTheTableOfAccessHasJustTheRoutes(t *testing.T) {
	equal(t, "routes", strings.Join(routesOf(newTestNode(t).server), "\n"), strings.Join(slices.Sorted(maps.Keys(access)), "\n"))
}

func TestEveryRouteWithEveryKindOfToken(t *testing.T) {
	n := enrolled(t, "gone")
	viewer := n.lab.AddReadOnlyAgent("viewer", "n0")
	n.lab.RevokeAgent("gone")
	n = n.restartOn(disktest.New())
	ann := n.keys["ann"].Token
	tokens := map[string][2]string{
		"none": {}, "guessed": {"guess", "guess"}, "revoked": {n.keys["gone"].Token}, "swapped": {"operator", ann},
		"read-only": {viewer.Token}, "agent": {ann}, "agent that guesses": {ann, "guess"},
		"operator": {"", "operator"}, "read-only operator": {viewer.Token, "operator"},
	}
	admitted := func(route string) []string {
		switch {
		case !strings.Contains(route, "/v1/"):
			return slices.Collect(maps.Keys(tokens))
		case route == "POST /v1/drain" || route == "DELETE /v1/pending", strings.HasSuffix(route, "/v1/restore/hold"), route == "POST /v1/restore/bookmarks":
			return []string{"operator", "read-only operator"}
		case strings.HasPrefix(route, "GET") && route != "GET /v1/next", slices.Contains([]string{"POST /v1/similar", "POST /v1/records", "POST /v1/founding", "POST /v1/backup/frames", "POST /v1/backup/bookmarks", "POST /v1/backup/runs"}, route):
			return []string{"agent", "agent that guesses", "read-only", "read-only operator"}
		}
		return []string{"agent", "agent that guesses"}
	}
	left, leave := context.WithCancel(t.Context()) // which ends each stream
	leave()
	for _, route := range routesOf(n.server) {
		method, path, _ := strings.Cut(strings.Replace(route, "{id}", absentID(1), 1), " ")
		for kind, token := range tokens {
			request, reply := httptest.NewRequestWithContext(left, method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token[0])
			request.Header.Set(operatorHeader, token[1])
			serveUntilAborted(n.server, reply, request)
			refused := reply.Code == http.StatusUnauthorized || reply.Code == http.StatusForbidden
			if refused == slices.Contains(admitted(route), kind) {
				t.Errorf("%s with the token %q got %d", route, kind, reply.Code)
			}
		}
	}
}

func serveUntilAborted(s *server, w http.ResponseWriter, r *http.Request) {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			panic(cause)
		}
	}()
	s.ServeHTTP(w, r)
}

func TestARouteThatTheTableLacksIsRefused(t *testing.T) {
	n := newTestNode(t)
	answer(n.server, route{id: "new", method: http.MethodGet, path: "/v1/new"}, func(*call, *struct{}) (client.Health, error) {
		t.Error("it ran")
		return client.Health{}, nil
	})
	wantProblem(t, n.get("/v1/new", operatorHeader, "operator"), http.StatusNotFound, "")
}

// lostMesh is a node that waits for its lost claims.
type lostMesh struct {
	fakeMesh
	status mesh.Status
}

func (m *lostMesh) Status() mesh.Status { return m.status }

func (m *lostMesh) Found(bool) (bool, error) {
	m.status = mesh.Status{}
	return true, nil
}

func TestOnlyTheOperatorEndsTheWaitForARestore(t *testing.T) {
	for _, status := range []mesh.Status{{Lost: true}, {Old: true}} {
		n := newTestNode(t)
		lost := &lostMesh{status: status}
		n.server.Mesh = lost
		began := toJSON(must(n.ann.Challenge(t.Context())))
		asOperator := func(body string) rawReply {
			return n.do(http.MethodPost, "/v1/restored", strings.NewReader(body), operatorHeader, "operator")
		}
		wantProblem(t, n.post("/v1/restored", began), http.StatusForbidden, operatorHeader)
		wantProblem(t, n.post("/v1/restored", ""), http.StatusForbidden, operatorHeader)
		wantProblem(t, asOperator(""), http.StatusGone, "challenge")
		equal(t, "it still waits", lost.status.Lost || lost.status.Old, true)
		wantFields(t, asOperator(began), http.StatusOK, `{"waited":true}`)

		wantFields(t, n.post("/v1/restored", began), http.StatusOK, `{"waited":false}`)
		wantFields(t, n.post("/v1/restored", ""), http.StatusOK, `{"waited":false}`)
		wantProblem(t, n.post("/v1/restored", `{"challenge":"of another start"}`), http.StatusGone, "challenge")
	}
}

func TestAStreamHasNoHead(t *testing.T) {
	n := newTestNode(t)
	for _, path := range []string{"/v1/feed", "/v1/watch"} {
		equal(t, path, n.do(http.MethodHead, path, nil, "Connection", "close").status, http.StatusMethodNotAllowed)
	}
}
