package publish

import "tallowreach.example/echomem/claim/sig"

// signedTogether is how many of a batch's claims are signed at once, while the batch has its turn.
const signedTogether = 64

// signAll signs the blocks that still lack a signature. Sealing leaves that out, since no id depends on it and many are cheaper together.
func signAll(group []*Outcome) {
	unsigned := make([]sig.Signing, 0, min(len(group), signedTogether))
	for _, o := range group {
		if o.Err == nil && o.block.Payload != nil && o.block.Signature == (sig.Signature{}) {
			unsigned = append(unsigned, sig.Signing{Key: o.key, Message: [sig.BatchMessageSize]byte(o.ID.SignedMessage()), Into: &o.block.Signature})
		}
	}
	sig.SignAll(unsigned)
}
