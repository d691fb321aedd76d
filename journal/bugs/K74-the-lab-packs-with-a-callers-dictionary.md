# K74. The lab may pack with a restore's dictionary

It was a known limit, from the project's own journal. The log packs with its newest dictionary, and a caller could date one as it liked.

The fix and the test are those of [3611](3611-an-agents-dictionaries-kill-the-node.md).

Topic: Backups and exports
