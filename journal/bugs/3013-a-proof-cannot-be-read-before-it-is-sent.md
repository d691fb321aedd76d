# 3013. A proof cannot be read before it is sent

Found by a model that tested from outside. The manual says to read a proof before sending it, and nothing shows what is in one.

**Steps:** an agent concludes a finding about one vendor's code from its crash in another vendor's. Export the proof, and read it.

**Right:** the file, `export`, or `verify` with any of its switches, shows the other vendor's subject and body, which the proof holds. Or the manual
gives a way. The file is base64 of CBOR, `export` gives a number of blocks, and `verify` prints the finding's subject and the witnesses' ids. So the
sender cannot see what leaks, and the vendor cannot read the stack or get the attached input.

**Promise:** "Read a proof before you send it. It holds the finding's claims and all their ancestors, with their bodies and evidence" (docs/triage.md)

**Cause:** cmd/echomem/proof.go prints no claim.

**Fix.** `verify --claims` prints each block's signer and text, as JSON too. It decodes the blocks themselves, so it shows what a relay dropped and what the lab withholds. `export` says when a proof has other subjects.

**Test.** `TestScripts/proof-claims`.

Topic: Counting
