# 3614. A backup's file of a wrong size crashes a restore

Found by a model that tested from outside. A file was read whole before its hash was checked. A FIFO in its place hung the command, and an export's header could be one endless string.

Anything but a plain file of under 4 GiB is now damage, and over 32 MiB is hashed as a stream before it is kept. A header has [limits](../../docs/reference/formats.md#an-export), which `export` also keeps to, so it writes no file that cannot be read. The tests are `TestAFileOfAWrongSizeOrKindIsDamageLikeAnyOther` and `TestAHeaderWithNoEndIsRefused`.

Topic: Backups and exports
