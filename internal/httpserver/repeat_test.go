package httpserver

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
)

func TestARepeatedReplyAnswersOnlyItsOwnHeadWhileItApplies(t *testing.T) {
	var applies atomic.Bool
	applies.Store(true)
	dial, _ := start(t, &echo{repeats: applies.Load}, "/p", 100)
	first, second := dial(), dial()
	long := strings.Repeat("long", 5000)
	for i, step := range []struct {
		second            bool
		token, body, want string
	}{
		{token: "a", body: "opens", want: "opens"},
		{token: "a", body: "opens", want: "opens"},
		{token: "a", body: "repeat", want: "repeat"},
		{token: "a", body: "unseen", want: "repeat"},
		{token: "b", body: "another's", want: "another's"},
		{token: "a", body: long, want: long},
		{second: true, token: "a", body: "opens", want: "opens"},
		{second: true, token: "a", body: "opens", want: "opens"},
		{second: true, token: "a", body: "x", want: "repeat"},
		{token: "a", body: "lapsed", want: "lapsed"},
	} {
		conn := first
		if step.second {
			conn = second
		}
		applies.Store(step.body != "lapsed")
		_, _ = io.WriteString(conn, post("Token: "+step.token+"\r\n", step.body))
		if got := replies(conn, 1); len(got) != 1 || !strings.Contains(got[0], step.want) {
			t.Fatalf("request %d got %.200q, want %.20q", i, got, step.want)
		}
	}
}
