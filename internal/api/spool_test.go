package api

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAFileOfAnotherKindIsGivenUpWithItsCause(t *testing.T) {
	n := newTestNode(t)
	for _, line := range []string{"x\n", "id,subject,verdict\n", "{}\n"} {
		reply := n.post("/v1/blocks", "\n"+strings.Repeat(line, 200_000/len(line)))
		wantProblem(t, reply, 422, "request")
		equal(t, reply.text, strings.Contains(reply.text, "The first bad line is 2: "), true)
	}
}

func TestTheSpoolIsBoundedByItsRequestAndItsDisk(t *testing.T) {
	const free = 16 << 20
	for status, answer := range map[int]client.ImportResult{
		http.StatusUnprocessableEntity: {Status: client.Refused, Error: &client.Problem{Detail: "no"}},
		http.StatusInsufficientStorage: {Status: client.Accepted, ID: absentID(1)},
	} {
		s := must(newSpool(t.TempDir(), func() uint64 { return free }))
		var err error
		for err == nil && s.size < free {
			s.read += 2
			err = s.add(answer)
		}
		size := must(io.Copy(io.Discard, must(s.rewind())))
		s.close()
		if err == nil || refusalOf(err).Status != status || status == 422 && size > 2*spoolSlack || size > free/2 {
			t.Errorf("%v after %d bytes, want a %d", err, size, status)
		}
	}
}
