# 3051. A repaired backup does not restore

Found by a model that tested from outside. Older snapshots still named the damaged packs, so `restore` loaded every claim and failed, and `--check` advised another repair.

A snapshot now records since which number it has every claim that is not from before its horizon, and a section its lowest clock. A pack that is wholly covered by those is still named, but fails nothing. One that may have had claims which have since expired still does, since they are gone from the archive; `--latest` does without it. The test is `TestARepairedBackupIsSoundAgain`.

Topic: Backups and exports
