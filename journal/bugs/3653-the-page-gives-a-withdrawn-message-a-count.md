# 3653. The page gives a withdrawn message a count

Found by a model that tested from outside. The page shows Count 1 for a retracted observation and its relay, and the relay reads as if the relayer had
retracted it.

**Steps:** observe, relay that as another agent, retract the observation, and open the finding's messages.

**Right:** no message of a finding with a count of 0 shows a count of 1.

**Cause:** messageRow in internal/web/page/finding.js shows a claim's own count, which is of its origins whether they stand or not.

**Fix:** a message that is withdrawn, revoked or a copy shows no count, nor does its relay, which says "source retracted". A relay of a copy that is
on another page of messages still shows its own count.

**Test:** `TestAMessageThatDoesNotStandShowsNoCount`, in Chromium, which failed before.

Topic: The API, clients and the page
