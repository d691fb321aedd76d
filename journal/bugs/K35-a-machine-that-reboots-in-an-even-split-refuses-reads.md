# K35. Reads do not always go on in an even split (open)

Found by a model that read the journal and the manual at de97a1f. [The guarantees](../../docs/guarantees.md) say that reads go on "on both sides of an even split". That fails in three ways.

- **A machine reboots in the split.** Its disk may be an old image, so since [302](302-recent-snapshot.md) it needs one peer more than its side has. It refuses reads until the heal.
- **In the heal, new claims cite over 4,096 of the backlog.** A node [fetches no more ancestors than that](../design/receipts.md) ahead of the rest, and refuses reads until it has them.
- **Some nodes run 0.3.0,** which sends no receipts.

Each is a refusal, and none a wrong answer.

**Still open, and nothing was built.** To trust the rebooted disk would bring 302 back: [a reboot and a rollback look the same](../design/old-views-that-look-the-same.md).

Its case, `test/open/K35-a-machine-that-reboots-in-an-even-split-refuses-reads.py`, shows the first way: at cd7f4c3e the node answered no read in 20 s. The other two were read, and not run.

Topic: The mesh
