# A request is new again after a rekey (11206, 11207, 11208, 12114)

Models testing real processes gave an agent a new key, and then imported its untouched file again, or retried a request.
That reopened resolved bugs (11206), undid a void by name (11207), brought back a retracted resolve (11208), and made a second resolve, which closed a regression (12114).

## Cause

A repeat is known by its id, which covers the signer's enrolment. Resolves, voids and retractions name the first id only.

## Fix

If a request is not held under the agent's key, the node seals it as each former key would have, and answers with that claim if it is held. It is the same sealing, so every form that an attempt can have is found,
and a later line that cites the reply is found in turn. A revoked key is passed over, since its name's new claims must count.

Comparing content through the index was the other choice. It would need a rule for each kind and form, and reads a large finding for each old date.

## Cost

A rekeyed agent's request is sealed once more for each former key, with no signature or listing. That is spared if it is dated over ten minutes after the present key's first use since the node started.
A first claim that has expired, or that the node has yet to get, is not found.

Tests: `TestARequestNamesOneClaimAcrossRekeys`, over random histories, and `TestWhatARevokedKeySignedIsPublishedAgain`.

Topic: Importing
