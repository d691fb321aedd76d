# 213. Restoring by the guide gave a revoked agent a working token

Found by a model that tested the operator's tools.

## How it showed

An agent in `founders.txt` was revoked. The lab was lost, founded again from the same file, and restored. The agent repeated the observation for which it had been revoked, and the count went from 1 to 2.

## Cause

A new enrolment escapes earlier revocations, so that a name can be used again on purpose. `cluster init` enrols every name in the file before any old record is known, and nothing told the two apart.

## Fix

A founder's enrolment says that it is one. Its token has no right that the name's enrolment before it had lost: it is revoked if that was, and read-only if that was. `enrol agent` makes an ordinary enrolment, which ends that.
`restore` names the agents whose tokens it ended, and changes nothing if its own is among them.

| Option | Why not |
| --- | --- |
| `restore` refuses, and names the agents | The released guide does exactly this, and would stop working on a lab's worst day. |
| `cluster init` reads the export | Right only for those who pass the new flag. |
| Any revocation covers a founder, whatever its time | It also ends a name that was revoked once and enrolled again on purpose. |
| The rule decides which claims count, too | The later enrolment may arrive after the revocation, so a claim would be withdrawn and then stand again. The store needs withdrawals to only grow. |

For the last reason too, `restore` sends enrolments before revocations. In the order of arrival, its own token could have been revoked between two calls.

## Test

`TestARestoreKeepsWhatTheOldLabHadTakenAway` has a revoked agent, a read-only one, and one that was revoked and enrolled again. Without the fix it printed "a publish by n0000-a0 does not get 403", and the same for the reader. The guide's test checks it too.

## Cost

A founder's enrolment is 3 bytes longer. The token works from the founding until the restore, since the lab cannot know better, and what it publishes then counts until `revoke agent` is run again. The restore's warning says so.

Topic: Running a lab
