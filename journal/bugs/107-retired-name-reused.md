# 107. Enrolling under a retired name stranded the old disk

Found by a model that tested the operator's tools. A node died with 100 claims that no other had, and was retired. Its successor was enrolled under the same name, with no flag and no warning. Started again, the old disk could hand over nothing.

`enrol` took a retired name as free, but only a name's latest enrolment is admitted.

It now refuses such a name without `--replace`, and says what that would end. Admitting old keys of retired nodes was the other way, but `--replace` is how a leaked key is ended, retired or not. A disk whose key has been replaced on purpose now [says so](106-replaced-node-never-told.md).

Without the fix, `TestARetiredNameIsNotFree` saw `enrol` succeed. The cost is a flag for those who reuse names.

Topic: Running a lab
