# 4301. Unlived claims fill a restored lab's total

Found by the model that fixed 3501, in the logs of two recorded labs. Each lost every disk and was restored, and its first horizon was at the policy's date, three minutes before the next.
Another round at that horizon would have dropped every confirmed finding from before it. No release had this.

**Cause.** New disks have [lived](../design/age-is-lived-time.md) only to the policy's date, until `--at-least` has passed. All the lone claims that the backups brought from after it passed for young, and filled the total.

**Fix.** A claim that is old by the clock, and that no cut has judged, does not count towards the total.

**Test.** `TestClaimsThatAreOldOnlyByTheClockTakeNoRoomInTheTotal`.

We were looking for why an earlier recorded lab had kept only 4,898 claims under a total of 7,000. That ran with the holds that let spared claims fill the total (3723), which is the likeliest cause, but its record was not kept.
These two, with no holds, came to rest with 6,988 and 7,145.

Topic: Backups and exports
