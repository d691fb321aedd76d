# The page hid what triage needs

A model that triaged fuzzers' crashes through the page met six faults. Each has a test in `internal/web/triage_test.go`, which
failed in Chromium before the fix.

| Seen | Cause | Fix |
| --- | --- | --- |
| With resolved findings left out, a count of 5 stood below one of 2. | That list goes by `open_count`, and the column showed `count`. | The column and its filter are then called Open, and show `1 of 5`. |
| A regression did not say who saw it, or what. | An explanation quotes one claim for each origin, which may be from before the fix. | It gains `seen_since`, which the page shows above the witnesses. The command and MCP give it too. |
| A search dropped the filters. | It made a new address from the words alone. | It keeps the list's filters. A whole id opens its finding in spite of them. |
| `parse_tlv()`, `overflow, tlv` and `tlv exploitable` found nothing. | The node parted words at spaces only, and looked only at subjects. | Brackets, commas, semicolons and double quotes part words too, and up to four words in a row may spell the verdict. |
| Stack traces lost their lines and frames. | An account was joined into one line, and its middle cut out to leave 300 letters. | It is shown whole, and scrolls if it is long. |
| Five banners took 56% of a screen of 375 by 667, and 91% of one of 800 by 360. | Every banner stayed in sight. | A small screen shows the first, and a button for the rest: at most a quarter of either. |

## Choices

**The node says who saw a regression.** The page could have picked the messages that are later than `resolved_at`. But the open
count also goes by a claim's build time, and by when its run was first reported, so the names could disagree with the number.
The reckoning already marks each open claim, and `seen_since` reads those marks.

**The search is mended in the node**, so the commands and MCP gain it too. It matches all that it did before, and more. A search of
nothing but punctuation, such as `[]`, is taken as it is.

**A verdict must be given whole.** The catalogue keeps a hash of each finding's verdict, and lists the blocks that have each
hash. So a whole verdict costs one more seek in each round of a search, the other words still pass over blocks by their filters,
and the index is unchanged. To match part of a verdict, its text would have to be in every entry. A verdict that itself has a
bracket or comma needs the Verdict filter. The search was not timed again.

**Small means narrow or low.** With the banners folded, a phone on its side still gave them 32%, since the smaller type went by width alone. Smaller type left just over 25%, so there the button stands beside the banner.

Topic: The API, clients and the page
