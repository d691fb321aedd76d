# 546. A small batch could take 64 MiB

Found by a model that read the code while fixing [540](540-relays-of-one-large-claim.md). A claim that names a finding with no verdict takes on its body, of up to 64 KiB. A batch of 1,000 was charged 2 MiB, so an agent could have about 70 in flight.

Blocks are now paid for as they are sealed, up to what the largest request costs, so that a batch that is alone always fits. `TestABatchPaysForTheTextThatItTakesFromAFinding` shows it. It costs a lock for each such claim.

Topic: The API, clients and the page
