# 3611. An agent's dictionaries make each backup kill the node

Found by a model that tested from outside. A restore of 1.25 MB gave each of 2,000 claims a dictionary that expands to 2 MB, and a backup's read held them all.

An agent's claims are now stored plain, and packed by the node. A budget like the peers' would still have let an agent choose the lab's dictionary ([K74](K74-the-lab-packs-with-a-callers-dictionary.md)). Only the operator's restore keeps its dictionaries. A read also ends at eight, for stores that have them already. The tests are `TestOnlyTheOperatorsDictionariesAreKept` and `TestAReplyToABackupNeedsFewDictionaries`.

Topic: Backups and exports
