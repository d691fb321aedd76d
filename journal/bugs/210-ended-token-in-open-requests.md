# 210. A token that had ended went on through requests that it had opened

Found by a model that tested the guards.

## How it showed

The holder of a leaked token opened some publishes, and sent a space every 10 s. The operator replaced the token. Half a minute later the holder chose what to say: its observation
got 201 and raised a count to 2, and its retraction withdrew what the agent had observed with its new token. An export or an import that was under way outlived its token in the same way.

## Cause

The token was checked once, when the headers came. The caller decides how long a body or a reply takes. Only streams checked again, with code of their own.

## Fix

Every byte of a call goes through its `Read` and `Write`, so the check is there (`call.checkToken`), and streams lost theirs. Input is checked after it has come, and output
after it was read from the store. A publish checks once more between signing and storing, and an import after it has waited for room.

The first chunk of the reply to a POST is not checked. `revoke agent` and `enrol agent --replace` may end the very token that carries them, and must still hear that they worked. For the same reason
a claim that was stored just before its token ended gets its 201, and not a 401 that would say it was not.

We did not cancel each call's context when a record arrives. That needs a list of open calls, does not interrupt a blocked read, and still leaves a gap between the check and its use.

## Tests

In `internal/api/rights_test.go`, for a replaced and for a revoked token. Without the fix `TestARequestThatOutlivesItsTokenStoresNothing` got 201, `TestAReplyEndsWithItsToken` read 1,360,700 bytes
of an export after the end, and `TestAReadThatWaitsPastItsTokenIsRefused` got 200.

## Cost

A single publish looks its token up three or four times, where it did once. Each is a SHA-256 of 26 bytes and a few reads of maps, with no lock. We did not measure it.

Topic: The API, clients and the page
