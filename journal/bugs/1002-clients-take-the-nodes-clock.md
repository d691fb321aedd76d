# 1002. Clients take the node's clock

**Found by** a model that ran the ordering rules on a real node. A resolve with a `default_at` 4 s fast hid a regression that was seen 1 s later, for good. A slow clock hides its own regressions in the same way.
The node corrects only a clock that is its own machine's, and only past 5 s.

| Option | Verdict |
| --- | --- |
| The node clamps a `default_at` to its own time | No. A retry would be clamped differently, and so make a second claim. |
| The client sends no time | No, for the same reason. |
| The client sends its clock too, and dates anew if the node refuses | No further call when clocks agree. But after a lost answer it may not date anew, and a slow clock looks like a slow network. |
| Every reply gives the node's time | It costs each publish, and a command has had no reply when it needs the time. |
| The client asks before its first publish, and once a minute | Chosen. |

`GET /healthz` gives `Echomem-Time`. It needs no token and waits in no queue, unlike the status. If that time lies within the call, the clocks are taken to agree, so on one machine nothing changes.
Otherwise the client errs early, by the reply's delay. It asks again after a slow call, or when its own wall clock has left its monotonic one.
The time is still pinned before the first attempt, so retries name one claim. The commands, `import` and MCP use the Go client, and the pager and ages such as `--since 1h` use the same comparison.

**Cost.** One more round trip for each command, on the same connection. If the node is away, that is the call that fails, and the `--default-at` that the command advises is by its own clock.

**Tests.** `TestEveryWayToPublishTakesTheNodesClock` found all four ways 4 s ahead without it. Python has `test_a_claim_is_dated_by_the_nodes_clock`.

**What is left.** A program that sends its own `default_at` is believed. So is one that is behind a proxy which hides `/healthz`, or on a node of an earlier release.

Topic: The API, clients and the page
