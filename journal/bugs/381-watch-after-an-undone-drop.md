# 381. A watch resumed after a crash in a drop announced everything again

Found by a model that tested 8ea00bc. A node was killed just after its watch had sent a fall for an expiry. The resumed watch gave a rise for every standing finding.

Watches see a drop before it is durable, and the crash undid it. The event's id said "halfway through a drop", with a number of dropped claims that now matched the store's, so it was taken for a first scan.

Such an id is now a 410, unless the store has that drop at hand, at the same place in the log. Holding events back until the drop is durable would avoid the 410, but other reads would show the drop before the watch did.

`TestAWatchThatWasToldOfADropWhichACrashUndidIsGone` got no error without the fix. It cost nothing.

Topic: Watches and the pager
