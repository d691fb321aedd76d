# 823. A line cannot name the finding of an earlier line

Found by a model that tested the importers. Of a file whose first line made a finding, all 1,501 lines that gave its id as `finding` were refused. A second import took them all.

**Cause.** A node signs a whole batch before it stores any of it, and looks for the finding only in its store. The importer also sends batches side by side unless they have `parents`.

**Fix.** `publish/earlier.go` treats the two uses apart. A statement takes the text of the earlier item: a finding's id is a hash of that text, so the claim is the same
whichever way it was found. A resolve is sealed only once the rest of its batch is stored, and only if the item that makes its finding was accepted. It then chooses its parent
from the store, as a resolve sent next would, so 883 does not return. The importer sends batches in order if a line has `finding`.

**Test.** `TestAnItemMayNameTheFindingOfAnEarlierOne` had three of four items refused without it. `TestARetriedBatchMakesOneResolve` is unchanged.

**Cost.** A file with `finding` is signed on one core, as one with `parents` is.

| Try | Result |
| --- | --- |
| Look for the finding earlier in the batch, have a resolve cite that item, and send batches with a `finding` in order | It worked, but a retried batch could make two resolves ([883](883-a-retried-batch-made-a-second-resolve.md)). A wrong answer is worse than a refusal, so it was undone. |
| Have a resolve cite the earlier item if that is an observation, which cannot be pending | Not built. A retry that overlaps its first attempt could still choose another parent. |
| Send the refused lines again afterwards | Not built. Such a line would then follow a retraction that comes later in its file. |

Topic: The API, clients and the page
