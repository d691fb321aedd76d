# 390. A new node in a lab that is all retired is ready and empty

Found by a model that read the fixes and tried to break them, at 66d836f. After the state of 155, a newly enrolled node was ready at "1 of 1" for about 10 s. It gave 404 for a stored claim, and 201 with one copy.

Its own address makes the roster non-empty, so the retired nodes leave it before the newcomer has caught up. They should stay until a node that is not joining is there.

**It is open.** Its case is in `test/open`. No fix has been tried.
