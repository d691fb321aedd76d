# 3653. The page gives a withdrawn message a count

Found by a model that tested from outside. The page shows Count 1 for a retracted observation and its relay, and the relay reads as if the relayer had
retracted it.

**Steps:** observe, relay that as another agent, retract the observation, and open the finding's messages.

**Right:** no message of a finding with a count of 0 shows a count of 1.

**Cause:** messageRow in internal/web/page/finding.js shows a claim's own count, which is of its origins whether they stand or not.

**Not fixed yet.** Left to try: show no count for a withdrawn or copied message, and say who withdrew a relay's source.

Its case is `test/open/3653-the-page-gives-a-withdrawn-message-a-count.py`.
