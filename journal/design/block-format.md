# The block format

## The problem

Every node decodes, hashes and verifies every claim, and all must agree on which bytes are valid. A disagreement on
one block is a split that never heals.

## Options and choices (0ca51c1)

| Question | Options | Choice and reason |
| --- | --- | --- |
| Shape | A CBOR map with optional keys; an array of fixed length | The array. A map has two ways to say "no verdict" (absent, empty) and needs a rule for each field. The array costs a relay 7 bytes of empty items. |
| Parents | An array of byte strings; one string | One string: 1,024 parents are one copy, not 1,024 reflective decodes. Not measured against the other. |
| Canonical check | The decoder's strict mode; encode again and compare | Encoding again. Strict mode accepts over-long integers. The whole of `Decode`, hash included, took 3.4 µs for 600 bytes on a busy machine. A direct reader later replaced this ([cpu-per-claim.md](../measurements/cpu-per-claim.md)). |
| What is signed | The payload; a domain and the payload's hash | The hash. It is needed for the id anyway, and Ed25519 would otherwise pass the body through SHA-512 too, which has no hardware help on these processors. |
| Verifier | Standard library, ed25519consensus, curve25519-voi | voi. Early prototypes gave 46 to 71, 34 to 41 and 13 to 20 µs a signature in batches of 64 or more. Here, busy: 53 alone, 21 in 8, 17 in 200, 15 in 512 and in 2,048. |
| Lab id in the payload | No; 8 bytes | Yes. Without it another lab's block looks like one whose enrolment has not arrived. |

## A claim does not wait for its enrolment

The first design had a claim wait in the pool for its enrolment, as for a parent. But a block cannot be
signature-checked without the key, and the pool's budget is per signer, so anyone with a link could fill the pool with
junk under invented enrolments. Such a block is refused openly instead. Nothing is lost: peers exchange records before
claims, the sender still holds the block, and repair brings it again.

## A duplicate is compared before it is trusted

Skipping the signature check for an id that is already held is the obvious saving. It would answer "accepted" to a
held payload with a forged signature. No state would change, but an import would vouch for a bad block. So the check is
skipped only when the signature equals the stored one, which costs one read of the log.

## Wrong guesses

- That the verifiers differ only on malformed input. The tests add points of small order to honest keys and nonces:
  the standard library refuses signatures that every cofactored verifier, and any batch, accepts.
- That larger batches keep getting cheaper. The gain ends near 512, so ingest splits work across cores from there.

Topic: Claims and records
