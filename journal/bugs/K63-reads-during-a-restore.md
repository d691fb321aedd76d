# K63. Reads during a restore showed half of it

A model's checker had seen links without their subjects and a raised open count, and the alarms were taken for false. They were true.

The cause, the fix and the tests are those of [3252](3252-a-restore-pages-resolved-bugs.md).

Topic: Backups and exports
