# 754. A piped copy of a growing log counts again (open)

Found by a model that read the fix for [741](741-piped-lines-dated-at-the-close.md), which caused it. One agent imported a growing log twice while another followed it through a pipe. The pipe's claims were dated between the first agent's two, so they took the second run, and one process counted 2.
