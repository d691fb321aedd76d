package tally

import "slices"

// AnySignedOn reports whether any of some entries, which have been applied, is by an agent of a node.
func (w *Writer) AnySignedOn(node string, entries []*Entry) bool {
	return slices.ContainsFunc(entries, func(e *Entry) bool { return w.signers.SignerTable.Node(e.signer) == node })
}
