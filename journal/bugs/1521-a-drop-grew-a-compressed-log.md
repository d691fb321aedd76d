# 1521. A drop grew a compressed log

A model that tested the upgrade filled the disk of a 0.3.0 node that had `compress`, upgraded it, and set a policy that dropped half of its claims. Its log grew from 12.7 to 16.2 MiB,
took the last free room, and the node stayed `catching_up`.

With [packing](../design/packed-claims.md), compressed files had become read-only. So survivors were written plain before level 3, and as good as plain at it while there was no dictionary, which a full disk never makes.
The test of a full disk had been changed to start packing and make a dictionary first, which hid both.

| Option | Verdict |
| --- | --- |
| Leave a file alone if its survivors would be larger | A full disk stays full, and expired text stays on it. |
| Make a dictionary first | Not allowed before level 3, and it needs room. |
| **Compress the survivors of a compressed file, until there is a dictionary** | Chosen. It brings back about 90 lines, and 0.3.0 reads what they write. |

New claims still stay plain until `upgrade finalize`. So a disk that was sized for `compress` should not wait long for that.

Test: `TestADropShrinksACompressedLogOnAFullDisk` in `internal/blocklog`, whose log grew from 303 to 540 KB at both levels before the fix.

Topic: Expiry
