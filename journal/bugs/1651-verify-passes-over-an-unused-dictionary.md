# 1651. `verify` passes over a dictionary that no claim needs yet

Found by `TestFlippedBits`, in a run whose node was stopped after the lab's first dictionary had come and before any claim was packed with it.
`verify` and the scrubber looked only at the dictionaries that the log's files name. No claim was at risk, since both files are compared and written again before their first use.

Fixed: every dictionary's file is held against its name. See `TestDamageToADictionaryThatNoFrameNeedsYetIsFoundAndMended`.

Topic: The store
