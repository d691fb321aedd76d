# 3555. Importing again brings back a retracted resolve

Found by a model that tested from outside. Importing an unchanged file again brings back a resolve that its agent has retracted, and closes a live
bug.

**Steps:** import a file of JSON Lines with one resolve. The fix did not work, so retract that resolve. Import the same file again.

**Right:** the line is skipped as withdrawn, as an observation's is, and the bug stays open.

**Promise:** "Importing again brings back nothing that you retracted or the authority voided." (docs/import.md) "A line with no run or at stays
withdrawn when its unchanged file is imported again." (CHANGELOG.md)

**Cause:** keyer.key in internal/tools/importer/keys.go gives a key only to observations and derivations, and a resolve can have none. So each import
dates the line anew, and it is another resolve.

**Not fixed yet.** Left to try: make unchanged input the same request. A draft skipped a retraction or resolve that its agent had made since the file
last changed. It reopened bugs that the file itself resolves, and trusted the file's date, so every line needs the same treatment.

Its case is `test/open/3555-importing-again-brings-back-a-retracted-resolve.py`.
