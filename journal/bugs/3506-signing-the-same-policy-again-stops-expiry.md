# 3506. Signing the same policy again stops expiry

Found by a model that tested from outside. Running the same `retain` again starts the grace anew, so a lab whose set-up script runs more often than
the grace never drops.

**Steps:** set a policy with a grace of 6 s, and wait for its first drop. Then run the same command every 3 s for 30 s, under load.

**Right:** the horizon goes on moving. The policy is not new.

**Promise:** "A small or quiet lab does this every --step"; "A new policy waits for --grace" (docs/expiry.md).

**Cause:** Admin.amend in internal/cluster/policy.go signs a record though no value changes, and Machine.Hear in internal/retention/machine.go forgets
the next cut, and sets policyAt, for each record.

**Not fixed yet.** Left to try: sign no record when no value changes. `TestExpiryThroughAllFaults` relies on a repeat bringing a cut.

Its case is `test/open/3506-signing-the-same-policy-again-stops-expiry.py`.
