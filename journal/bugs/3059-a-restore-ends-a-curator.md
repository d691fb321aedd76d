# 3059. A restore ends a curator in silence

Found by a model that tested from outside. In a lab that was founded again, a founder's agent that had been made a curator was one no longer.

The new key cannot inherit that: whether a link holds must follow from its own enrolment, whatever order records come in. Only the authority can sign another, so `restore` now names each such agent and the command. The script `restore-refounded` follows that advice.

A warning does not bring the right back, so the bug is open. Its case is `test/open/3059-a-restore-ends-a-curator.py`. A note beside the authority's key, for `cluster init` to read, was not built: it would give the right back to an agent that another copy of the key had demoted.
Left to try: let `cluster init` take its founders' rights from the backup.

Topic: Backups and exports
