# 3506. Signing the same policy again stops expiry

Found by a model that tested from outside. Running the same `retain` again starts the grace anew, so a lab whose set-up script runs more often than
the grace never drops.

**Steps:** set a policy with a grace of 6 s, and wait for its first drop. Then run the same command every 3 s for 30 s, under load.

**Right:** the horizon goes on moving. The policy is not new.

**Promise:** "A small or quiet lab does this every --step"; "A new policy waits for --grace" (docs/expiry.md).

**Cause:** Admin.amend in internal/cluster/policy.go signs a record though no value changes, and Machine.Hear in internal/retention/machine.go forgets
the next cut, and sets policyAt, for each record.

**Fix.** `retain` signs nothing if the values are the same, once its node has been in sync with a majority since the command began. A node that may be behind signs all the same, since that may take back a policy which it has missed.
Letting the new record inherit the grace would not do: each record also ends the marking, and the wait for absent nodes.

The fault tests brought cuts by repeating their policy. They now lengthen its grace by a nanosecond each time.

**Test.** The script `retain-again`.

Topic: Expiry
