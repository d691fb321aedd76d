# 333. One claim from a fast clock tainted a healthy agent's

Found by a model that tested 0.2.0. An agent derived from a claim that was dated next year, and retracted that. Its later observations then did not count, or were dated next year and escaped a void.

A node now dates claims by the lab's time, and a claim can pass a clock while it keeps its `at`. [the-labs-time.md](../design/the-labs-time.md) has the cause, the options and the cost, which is version 4 of the block.

`TestAClaimFromNextYearSilencesNobody`, `TestAWrongClockDatesNothing` and `TestAClockThatIsAYearAheadDatesNoClaim` cover it. The script that showed the bug no longer gets a wrongly dated claim into its lab of three hosts,
so it is the first of these that tests the second half of the fix.

Topic: Clocks
