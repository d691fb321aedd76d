# 823. A line cannot name the finding of an earlier line

Found by a model that tested the importers. Of a file whose first line made a finding, all 1,501 lines that gave its id as `finding` were refused. A second import took them all.

**Cause.** A node signs a whole batch before it stores any of it, and looks for the finding only in its store. The importer also sends batches side by side unless they have `parents`.

**Open.** The refusal names the line, and importing again takes it. The case is `823-line-names-an-earlier-lines-finding.py`.

| Try | Result |
| --- | --- |
| Look for the finding earlier in the batch, have a resolve cite that item, and send batches with a `finding` in order | It worked, but a retried batch could make two resolves ([883](883-a-retried-batch-made-a-second-resolve.md)). A wrong answer is worse than a refusal, so it was undone. |
| Send the refused lines again afterwards | Not built. Such a line would then follow a retraction that comes later in its file. |
