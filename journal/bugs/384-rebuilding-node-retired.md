# 384. A node that acknowledged publishes was `silent`, and was retired

Found by a model that tested the operator's tools, at 8ea00bc. A node that was rebuilding its index took publishes, but had no mesh yet. Its peers called it `silent`, and `retire --unreachable --yes` retired it.

It now takes none: see [380](380-publishes-during-a-rebuild.md) for the test and the cost. It is still `silent` meanwhile, which is now true of it to agents and peers alike. If it is retired all the same, it hands over what it
alone holds once it has opened. We did not start the mesh early just to report health, since every part of the mesh reads the store.

Topic: Running a lab
