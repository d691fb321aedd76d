# 4072. A drop in the middle of a run tears the snapshot

Found by a model that tested from outside. Early slices were listed before the drop and late ones after it, so the snapshot had a fixed bug's witnesses and not its resolve.

A run now compares again if any claim expired meanwhile, up to five times. The test is `TestNoDropCutsAcrossASnapshot`.

Topic: Backups and exports
