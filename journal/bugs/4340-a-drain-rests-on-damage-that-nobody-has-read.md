# 4340. A drain rests on damage that nobody has read

Found by a model that read the code. A holder answers from its index. An only holder now reads all that it has first, while the drained node can still mend it.

Test: `TestTheOnlyHolderOfADrainFindsItsDamageFirst`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: The store
