# 4185. A restart makes nodes differ on whether a step has stood

Found by a model that tested from outside. One of two hosts stayed slow for `--at-least`, and the other restarted. The slow one then took a claim that the other dropped 4 s later.

**Cause.** How long a step back had stood was kept only in memory.

**Still open.** It is saved now, but the nodes still differ by the time since the last save and the time down, and the case still fails. Left to try: have drops follow a step back at half of `--at-least`, and dating only at its end.
