# 1304. A lab that loses every disk in the middle of an upgrade begins again (open)

Found by a model that wiped two upgraded nodes and one of 1a5a7f9. All three gave 404 at "3 of 3", as a lab of 1a5a7f9 does. The upgraded ones also exported the empty lab with exit code 0, which that release refuses.
`export FILE` kept the old file.

**Cause.** The old node admits itself once it has met the others, and never says that it is [lacking](founding-a-lab.md). So the upgraded ones take it for a sound disk.

It ends when the last node is upgraded. To trust no old peer would leave a wiped node without exports in every mixed lab.
