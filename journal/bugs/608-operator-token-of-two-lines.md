# 608. An operator's token of two lines never worked

Found by a model that tested the operator's tools.

The guide says to replace a lost `operator.token` by any long random text. `base64` wraps at 76 columns, and no header can carry a line end, so every command that needs the token failed, and blamed the network.

The node and the commands read the file with one function, which trimmed only the ends. It now leaves out every control character but the tab. Spaces stay, so each token that worked is unchanged.

Without the fix, `TestAnOperatorsTokenMayBeWrapped` got the line end back. It costs nothing.

The same reading confirmed a lead: a claim that held the operator's token was published, while one that held an agent's was refused. The guard now knows both, unless the operator's is under 16 bytes and so might be a word.
Without that, `TestTheOperatorsTokenIsNotPublished` got 201. Each text of a claim is searched once more.

Topic: Running a lab
