# 754. A piped copy of a growing log counts again (open)

Found by a model that read the fix for [741](741-piped-lines-dated-at-the-close.md), which caused it. One agent imported a growing log twice while another followed it through a pipe. The pipe's claims were dated between the first agent's two, so they took the second run, and one process counted 2.

**What was weighed**, and not tried. The import could date a piped fault after the held claims of its runs. But all of a fault's runs share one date, so a report that came before a resolve could then be dated after it, which is 741 again. Dating each run apart would let two importers each be first with some, as in [702](702-piped-reports-imported-at-once.md).
