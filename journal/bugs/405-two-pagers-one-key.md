# 405. Two pagers gave different events one key

Found by a model that tested the clients. Pagers for counts of 2 and 3 posted to one webhook, which dropped the second page as a repeat. `ECHOMEM_REPORT` was the finding's id and the report's number, and every file counts from 1.

Each file now has a random name, which is part of the key. The threshold would not do, since a pager that lost its file would use old keys again. An older file is named only after its unfinished report has gone out, under the key that it had.

`TestKeysDifferBetweenFilesAndOutlastAnUpgrade` got `a-1` from both files without the fix. The key is 27 characters longer.

Topic: Watches and the pager
