# 570. The Go client hung for good on a stalled body

Found by a model that tested the clients. A reply that stopped after its headers, a frozen node during an upload or an export, and a TLS handshake all hung. Only the wait for headers had a limit.

`client/silence.go` limits silence at each stage, and not the whole call, so that a slow transfer goes on. That costs a timer or two for each call. It was mended before this entry was written, and the first case now sees every call end.
`TestANodeThatFreezesAtAnyStageIsATimeOut` and `TestASlowTransferIsNoTimeOut` cover it.

Topic: The API, clients and the page
