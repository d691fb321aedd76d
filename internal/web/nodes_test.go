package web_test

import "testing"

func TestTheNodesViewShowsTheUnwellFirst(t *testing.T) {
	n := startNode(t)
	n.lab.AddNode("n0043", "127.0.0.1:2")
	_, err := n.registry.Add(n.lab.Records()...)
	check(t, err)
	b := signedIn(t, n)
	b.click("#nodes")
	b.await("#unwell", "Unwell: 2 of 2 nodes")
	b.await(".nodes tr:first-child", "n0043")
	b.await(".nodes tr:first-child", "silent")
	b.await(".nodes tr:last-child", "slow: disk")
	b.await(".nodes tr:last-child", "Its <b>clock</b> is wrong.")
}
