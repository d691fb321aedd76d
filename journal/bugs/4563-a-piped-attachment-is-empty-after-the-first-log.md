# 4563. A piped attachment was empty after the first log

Found by a model that tested from outside, before any release had it. `import a.log b.log --attach /dev/stdin` gave the second finding a file of 0 bytes, and exited with 0.

**Cause.** Since [3010](3010-a-piped-import-attaches-the-previous-input.md) attachments are read after each log, and a pipe gives its bytes once.

**Fix.** The first answer of a pipe or an open descriptor is kept. That goes for an error too, or the rest of an input that is too large would pass for the input. A plain file is still read after each log.

The same change let a mistyped `--attach` cost a piped log, which cannot be read again. It cannot be refused at the start, since a fuzzer makes the file, and often its folder, later. Such a log is now published without the added evidence, and the import exits with 1.

**Tests.** `TestAPipedAttachmentIsTheSameForEveryLog` and `TestAMissingAttachmentDoesNotCostAPipedLog`.

Topic: Importing
