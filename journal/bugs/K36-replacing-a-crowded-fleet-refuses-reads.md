# K36. Replacing a crowded fleet refuses reads (open)

In [one run](../design/ephemeral-nodes.md) that replaced 200 ephemeral machines, healthy nodes refused 55 reads. No fix has been tried.

It has no case. At fdd3cf9e we ran that test once with 100 slots on two cores. It ended before its reads were checked, since a new machine was not ready within a minute.
That may be no more than a lab with too little processor for its load.
