# Damage to each file of a node

A node should start and mend itself after damage to any one file, or stop with the command that will. A model tried each kind of file in the folder of one of three real nodes.
The lab had about 3,500 claims, packed files, a drop, a withheld claim and a pending one.

Each try damaged one file at its start, middle or end. A read error was a flipped bit beneath btrfs. The node then had 25 s to reach its peers' digest, and had to give a 201, a right count and its pending claim. After a kill it had to give an export too.

| Damage | Tries after a clean stop | Tries after a kill |
| --- | --- | --- |
| A flipped bit | 60 | 57 |
| A read error | 30 | 29 |

| File | Result |
| --- | --- |
| All in `data/`, `manifest` and `lock` | It started and served. An unreadable last sector of an index column was mended from its parity again at each start. |
| `records/` | It stopped, and said to copy that folder from another node. |
| `node.key` | It stopped with the command, but for 7 of 55 further flips: [5360](../bugs/5360-a-damaged-key-file-names-no-remedy.md). With another 14 it started. |
| An agent's key | It ran without that agent, and its warning named no command: 5360. |
| `operator.token` | It started and served. After a read error, a command that needs the token fails with the file's name. |
| `settings.toml` | It stopped with the line, or with what to do. After one flip it ran, but the check never found it ready; we did not trace that. People edit that file, so it has no checksum. |

The folder had no `waited`, `purged` or certificate, so those were not tried.

Topic: Reviews and whole-lab checks
