package client

import (
	"maps"
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheManualListsEveryTypeOfProblem(t *testing.T) {
	page, err := os.ReadFile("../docs/reference/api.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[ProblemType]int{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\| ([45]\\d\\d) \\|").FindAllStringSubmatch(string(page), -1) {
		listed[ProblemType("urn:echomem:"+row[1])], _ = strconv.Atoi(row[2])
	}
	if !maps.Equal(listed, problemStatuses) {
		t.Errorf("the manual has %v, and the client %v", listed, problemStatuses)
	}
}
