# 11200 and 11216. One flipped bit ends every salvage

A model testing real processes flipped a bit in a survivor's log. Each `salvage` stopped there, so no later claim reached the lab (11200). Under a policy its hold on reads never ended either (11216).

Salvage read by the index, and only a replay of the log gets past damage. A bad sector stopped it too, and the pool's budget could leave out a damaged claim's descendants.

It now reads everything once without sending. If that meets damage, it rebuilds the index in its overlay, with no budget on the pool, and passes over bad sectors. That costs one more read of the log.

`TestSalvageGetsPastABadBitOrSectorInAnyOneFile` shows it.

Topic: Backups and exports
