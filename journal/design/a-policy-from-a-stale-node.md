# A policy from a stale node

## The problem

`retain` keeps the values of the flags that it is not given, and it read them from the node that it asked. A node that had missed `--at-least 90d` lent its
old `0s`, the new record was the latest, and the whole lab took it. The first fix (26a1deb) waited for the node to be ready. That left a full node, which is
never ready, and either half of an even split, which is.

## Options

| Option | Outcome |
| --- | --- |
| Want all the flags unless the node covers the whole lab | Not built. One dead node in 800 would do that for good, and coverage may be 5 s old. |
| A policy that has missed another keeps what either would | Not built. It is safe, but ignores flags that were given, and so fails the operator of a full disk. |
| **The record says which values it took, and from which policy; each node takes them again from any later one** (8dc09fa) | Chosen. The result is that of running the commands in order, wherever each was signed. |

Two details needed care.

- **A cut names its policy by `issued`.** If the values change under it, a cut that the stale side has made would pass for one of the corrected policy, and the
  rest would follow it. So a corrected policy gets a later `issued` and counts as looser, which takes the horizon back.
- **A node may hold a record and lack the one before it.** It would then take values from a policy older than the signer's. So it corrects a record only by a
  policy later than the one that the record names.

The question before a large drop is still asked against what the node knows. So `retain` wants `--yes` where the node reaches half of the lab or less.

The wait for a ready node is gone. A side that is cut off for longer than the grace drops by the policy that it knows, as it would have without the command.

Topic: Expiry
