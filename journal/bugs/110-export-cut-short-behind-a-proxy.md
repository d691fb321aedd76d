# 110. An export that was cut short behind a proxy passed for whole

Found by a model that tested the operator's tools.

## How it showed

A node with 20,000 claims was reached through nginx's default `proxy_pass`, and was killed during `echomem export lab.jsonl`. The command printed
"Exported 2386 blocks", exited with 0, and replaced the last good backup. The file had a trailer, so `restore` took it for whole too.

## Cause

`GET /v1/blocks` said that it had failed by breaking the connection before the last chunk. nginx speaks HTTP/1.0 to the node, which has no chunks, so there
a broken connection is a clean end. The command then counted the lines that it had seen, and wrote that number in the trailer. Nothing that the node said was ever compared with anything.

## Fix

The store fixes the set of claims as an export begins, so the node knows their number before it sends a byte. It gives that in the header `Echomem-Lines`, and the Go client
fails at the end of a reply that has any other number of lines, or no such header. The reply to an import had the same weakness, and has the same header.

| Option | Why not |
| --- | --- |
| A last line that says "end" | Every program that reads each line as a block would break. |
| An HTTP trailer | It needs chunks, and so is lost on the very hop that matters. |
| Compare with `claims` in the status | That is from another moment. Publishes make it too low, which hides a cut, and expiry too high. |
| `Content-Length` | The node would have to read its whole log twice. |

## Test

`TestOnlyAWholeExportReplacesTheLastOne` ends a reply cleanly after none, one, and one and a half of two lines. Without the fix each gave no error, and replaced the file.

## Cost

One header. A new client refuses to export from a node of 0.2.0, since it cannot tell whether that reply is whole; use that release's own program. A program that
reads `/v1/blocks` by itself through such a proxy must count the lines.

Topic: Backups and exports
