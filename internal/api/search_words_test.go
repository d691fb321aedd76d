package api

import (
	"net/url"
	"testing"
)

func TestASearchFindsItsWordsInTheSubjectOrTheVerdict(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		for subject, verdict := range map[string]string{"CVE-2031-0042": "real", "foo": "not-reproduced", "bar": "heap-overflow", "tr": "açık", "el": "ευπαθής"} {
			n.say(1, observe(subject, verdict))
		}
		for typed, want := range map[string]string{
			"CVE-2031-0042:": "CVE-2031-0042", "`bar`?": "bar", "not reproduced": "foo", "bar OVERFLOW.": "bar", "tr açık": "tr", "ΕΥΠΑΘΉΣ": "el",
			"foo overflow": "", "barheap": "", "?": "",
		} {
			found, _ := n.subjectsAt("/v1/findings?q="+url.QueryEscape(typed), "")
			equal(t, typed, found, "["+want+"]")
		}
	})
}
