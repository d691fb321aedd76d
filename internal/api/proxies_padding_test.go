package api

import (
	"net/http"
	"testing"
)

func TestAStreamIsPaddedUnlessItsCallProvesToBeDirect(t *testing.T) {
	for i, header := range []http.Header{{"Te": {"trailers"}}, {}, {"Te": {"trailers"}, "Via": {"1.1 proxy"}}} {
		c := call{request: &http.Request{ProtoMajor: 1, ProtoMinor: 1, Header: header}}
		equal(t, "padded", c.padding() != "", i > 0)
	}
}
