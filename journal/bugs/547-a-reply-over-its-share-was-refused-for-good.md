# 547. A reply over 64 MiB was refused for good

Found by a model that read the code while fixing [542](542-large-pages.md). An explanation has three lists of up to 4 MiB, and JSON makes control bytes six times longer. Past an agent's 64 MiB it got 429 however often it asked. We did not build such a finding.

A reply is now charged no more than the whole share, so one that is alone is sent. `TestAReplyIsEncodedOnlyIfThereIsRoomOrItIsAlone` shows it with a smaller share.

Topic: The API, clients and the page
