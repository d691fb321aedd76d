# A stripped proof passes plain `verify` (the rest of 8551)

A model testing real processes [found it](8550-what-a-test-of-backups-and-proofs-found.md). If all of a proof's agents were enrolled below level 5, its holder could take off the signature and a retraction, and `verify` exited with 0 unless it was given `--signed`.

Such a file is byte for byte one that 0.5.0 could have written, so only its reader can vouch for it. `--signed` is now the default.

**Cost.** A real proof from 0.5.0 or older needs `--signed=false`, which the refusal says. `export` still prints its command with `--signed`, for readers who have 0.6.0.

**Left.** An agent's token still gets a signature for a file that counts less than its node did. `verify` prints both counts, and cannot tell that from a witness who came during the export.

Test: `TestAProofOfOlderAgentsFailsWithoutItsSignatureUnlessNoneIsExpected`.

Topic: Backups and exports
