package pack

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// Salvage returns the blocks that are still whole in some damaged frames of one dictionary. It trusts no header and no length:
// it tries for a block at every byte, and keeps those that signed passes.
func Salvage(damaged []byte, d *Dictionary, signed func(claim.Block) bool) (found []claim.Block) {
	// earlier also has blanks for a damaged block, since one that leans across it needs only its size.
	var earlier []claim.Block
	var payload []byte
	for inStep := false; len(damaged) > 0; {
		size, start, end, leans := measure(damaged, mostShared)
		if size == 0 || int(leans) > len(earlier) {
			damaged, inStep = damaged[1:], false
			continue
		}
		c := Code{bytes: damaged[start:end]}
		payload = slices.Grow(payload[:0], int(size))[:size]
		code := c.bytes[:len(c.bytes)-signatureSize]
		block := claim.Block{Payload: payload, Signature: c.Signature()}
		if len(code) == len(payload) {
			block.Payload = code
		}
		if (len(code) == len(payload) || d.decode(payload, code, earlier[len(earlier)-int(leans):])) && signed(block) {
			block.Payload = slices.Clone(block.Payload)
			found, earlier = append(found, block), append(earlier, block)
			damaged, inStep = damaged[end:], true
			continue
		}
		if inStep {
			earlier = append(earlier, claim.Block{Payload: make([]byte, size)})
		}
		damaged, inStep = damaged[1:], false
	}
	return found
}
