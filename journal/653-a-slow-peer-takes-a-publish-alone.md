# 653. Publishes can get `local` beside a healthy peer (open)

Found by a model that checked recorded histories. It is what remains of [523](523-one-hiccup-delays-the-hedge.md). One peer had been paused for 3 s and then went silent, and the other stalled for 0.1 s. About 7 publishes of 250 waited 2 s and got 202 `local`. Nothing was lost.

By reading, the node asks the silent peer while the healthy one owes an answer. It then waits 2.5 times that peer's usual time, which the pause had made longer than a publish's 2 s. No fix was tried; one is to bound the wait by the quickest peer's.
