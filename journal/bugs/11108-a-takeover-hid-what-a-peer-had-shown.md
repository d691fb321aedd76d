# 11108, 11117, 11112, 11102, 11101, 11119, 11201, 13054. A takeover hid what a peer had shown or taken

A model testing real processes found these. Another had reasoned the fault of streams and `standing`.

| No. | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 11108 | An echo got 201 from a new stand-in, and counted. | Only reads waited for it to catch up. | Every call does, and a publish's answer counts as a showing too. |
| 11117 | The same, once the peers that had shown the finding were dead. | The wait is for covered nodes, so it ended at once. | The guest remembers which peers have answered. Whoever takes over doubts a bare hash until it is in sync with each, or for a minute. |
| 11112 | Under a policy, a passed backdated claim read 404 on a guest that was cut off. | Its store took nothing that might have expired. | It takes whatever is not known to have. |
| 11102 | One passed relay whose parent was on a dead node stopped all calls for a minute. | Each call waited for that parent anew. | After 5 s of waiting in all, the claim is left pending. |
| | A stream or `standing` just after a takeover could miss a passed claim. | Only calls that can be passed waited. | So do streams, `standing`, attestations, `/v1/ids` and exports. |
| 11101 | A retraction of another agent's claim got 201. | Its parent came after the sealing, during the wait. | The stand-in checks the parents again after that wait. |
| 11119, 11201 | `void` on a refilling node exited 0, and left claims. | Its preview searched a store that lacked them. | The preview has a doubt while the disk is doubted or lacks what was passed, so the command exits 1. |
| 13054 | After these fixes, a ready node refused MCP's observations for a minute once its stand-in had died. | That minute showed as `refilling_since`, so MCP took only passed answers. | The status leaves it out. The node itself still doubts a bare hash. |

**Cost.** For up to a minute after a stand-in dies, an observation whose only evidence is a bare hash gets 503.
A guest that restarts still forgets what it has passed and shown.

See the tests in `internal/api/guests_takeover_test.go`.

Topic: Running a lab
