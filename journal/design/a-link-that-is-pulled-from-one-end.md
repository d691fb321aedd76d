# A repair link that is pulled from one end keeps its watermark

A model that read release 6bb436f left a lead: such a link loses 0.5 ms of watermark a second, and covers nothing after 2.6 hours. The end that only serves hears no heartbeat,
so its own all echo the greeting, and only a part of the time that it has held that is counted.

It no longer holds. Since 8ea00bc a pull dates its heartbeat no earlier than the request that it answers. That line had no scenario in the list of rules, though it matters more now:
2/11 of the held time is left out, to allow for slewed clocks. Without it, `TestALinkThatIsPulledFromOneEndKeepsItsWatermarkFresh` loses the peer after 24 s.

A first version of the test asked only that the node stay ready, and passed without the line: one node of two is over 45%. It now checks `connected`.

Topic: Repair and readiness
