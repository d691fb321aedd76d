# Following every claim

A warehouse wants each claim, across restarts. Polling `claims --since` misses those that arrive late with old dates, as after a split.
The feed misses none, but starts now and gives only ids.

`claims --follow` takes a place in the feed, lists what the node holds, and then reads each claim that the feed names, eight at a time.
After each batch of up to 500 it flushes its output, if that is a file, and then saves its place.

| Option | Outcome |
| --- | --- |
| A feed of whole claims from the start of the log | Not tried. It would repeat fewer and save a call for each claim, but the feed would need a rule for the gaps that expiry leaves. |
| List, then take a place in the feed | Loses a claim that arrives behind the list's cursor. |
| Take the place, then list | Chosen. It needs nothing new of a node. What arrives during the list may be printed twice. |
| Remember ids, to print none twice | Memory would grow, and a crash between printing and saving repeats some anyway. |

On a 410 it stops and says what to do. Listing again unasked could repeat millions of lines, and would hide that some claims expired unseen.

**Measured** on one node with over 100,000 claims. While over 50,000 more came, the follower was killed four times in the middle of its list.
It printed 215,921 lines, with as many distinct ids as the node held: 159,714. Its last run peaked at 33 MiB. Its top rate on the feed was not measured.

`TestFollowPrintsEveryClaimAndResumes` covers a restart, output that cannot be written, a second follower, another node and a foreign state file.

Topic: Importers, agents and the page
