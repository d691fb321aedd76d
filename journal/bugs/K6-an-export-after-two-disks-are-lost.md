# K6. An export succeeds without claims that only two lost disks held

It was a known limit, from the project's own journal. With two disks of three wiped, an export to a pipe or a new name has what the third holds.

It is not fixed. Take two histories: the third node is cut off, the other two are wiped, and in only one did they confirm a claim meanwhile. Every byte that is left is the same in both. We tried to use [bookmarks](../design/lost-or-expired.md), but the one that would show the loss is lost with the claim, and an export to a pipe has no earlier file to name it. Refusing in both would fail each export after any two refills, with nothing to restore.

Such an export deletes nothing. Whatever has seen the claim does notice: the next run of a folder fails, and `export FILE` keeps the last file.
