# 823. A line could not name the finding of an earlier line

Found by a model that tested the importers. Of a file whose first line made a finding, all 1,501 lines that gave its id as `finding` were refused. A second import took them all.

**Cause.** A node signs a whole batch before it stores any of it, and looked for the finding only in its store. The importer also sent batches side by side unless they had `parents`.

**Fix.** A finding that the store lacks is looked for earlier in the batch. A resolve then cites the first observation there, or else the first derivation. Batches with a `finding` go in order.

To send the refused lines again afterwards was not built: such a line would then follow a retraction that comes later in its file.

**Test.** `import-own-finding.txtar` saw the import fail without the fix.

**Cost.** A file that uses `finding` is signed on one core, as one with `parents` is. This was not timed.
