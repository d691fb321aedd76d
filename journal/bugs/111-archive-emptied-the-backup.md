# 111. The guide's `archive` emptied the backup, and exited with 0

Found by a model that tested the operator's tools.

## How it showed

With the node down for a restart, `archive lab.jsonl.gz` replaced a backup of 1,000 claims by a valid gzip of nothing, and exited with 0. The guide's next command is `retain`, which cannot be undone.

## Cause

`ssh … | gzip > "$1"` empties the file first, and has gzip's exit code. The test of the guide runs it under `bash -euo pipefail`, which no operator's shell has, and only ever
with commands that succeed. So the test supplied the very checks that the guide lacked.

## Fix

`archive` sets `pipefail` in a subshell, writes beside the old file, flushes and renames. `retain` runs only if it succeeded. We then read every other block as a plain shell would run it:

| Block | What went wrong | Now |
| --- | --- | --- |
| `send_program`, `send_agent`, the unit file | When SSH ends early, `cat` sees an ordinary end of input. A cut program or key replaced the good one. | One `send` compares a checksum before it renames. |
| `install_node` | It went on after a failed step. A cut bundle left a folder that made every later try fail. | The bundle is compressed, which shows a cut, and is unpacked beside its place. |
| The rolling upgrade | It restarted a node that had not got the program, and did nothing, with success, if `roster` failed. | It stops at the first failure. |
| Reading an archive | If `unshare` was refused, the rest ran with the network, and gave the live lab `retain --all`. | The node starts only where there is no route. |
| The example in `export --help` | The same pipe into gzip | It exports to a file first. |

`gunzip … \| echomem restore -` is sound as it is: `restore` comes last, and wants the trailer.

## Test

`TestTheGuidesCopiesAreWholeOrChangeNothing` takes the functions from the guide, and runs them with no shell option, an export that fails, and input that ends early.
Without the fix it printed "archive lab.jsonl.gz succeeded" and "changed lab.jsonl.gz", and the same for `send_program`, `send_agent` and `install_node`. The last three rows have no test of their failure.

## Cost

The guide needs bash, and a backup takes twice its room while it is made.

Topic: Backups and exports
