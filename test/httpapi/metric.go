package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// Metric reads one of the node's metrics that has no labels.
func (c Client) Metric(ctx context.Context, name string) (float64, error) {
	reply, err := c.Raw(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(reply.Body)) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("no %s in %v", name, reply)
}
