# 4674. A retracted result with a masked name stood again

Found by a model that tried to break the fix of [4560](4560-a-masked-name-joins-different-bugs.md), before any release had it. de97a1f had imported it, and a second import after the upgrade gave it a new subject.

**Cause.** Only a hashed host made the import look under the former subject.

**Fix.** A report with a mask in any subject is read once more without masks, for the former subjects. A result goes there only if the lab holds its run there already.

**Test.** `TestAMaskedNameKeepsTheSubjectThatALabMayHoldItUnder`, which failed before.

Topic: Importing
