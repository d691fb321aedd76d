# 872. A right policy takes nearly full followers out of service for the grace

Found by a model that tested the fix for [188](188-a-drop-fills-a-tight-disk.md), which caused it.

## How it shows

One disk of three is full, and two have 0.5% free. 65 s after one `retain`, reads give 200, 503 and 503, and publishes 202, 507 and 507. Before the fix for 188 all three answered, but a mistaken policy lost claims.

## Cause

The drop's own index write fills the followers, and they keep what they dropped for an undo. They can take no claims, so they fall behind and refuse reads.

## What we weighed

None of these was built.

| Option | What goes wrong |
| --- | --- |
| Delete sooner | A node cannot tell a right policy from a mistake, so that is 188 again. |
| Answer while behind | The counts would be wrong. `stale=true` already gives them to those who ask. |
| Take claims in the reserve's room | The reclaim needs that room, and the claims would soon use it up. |

## What changed

The status's reason and the 507 name the remedy: room, or the same `retain` again. The manual says that reads stop too. That is no fix.

[A drop is final](../design/a-drop-is-final.md) has fixed it, by removing the undo.

Topic: Expiry
