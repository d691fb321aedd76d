# 4191. A void of three resolves reopens a fixed bug

Found by a model that tested from outside. An agent resolved a bug, and much later three times more. Past the far horizon, a void of those three reopened it.

**Cause.** A finding keeps only an origin's latest three far resolves.

**Still open.** To keep all outgrew the total (3731). Left to try: also keep the first resolve after each kept witness.
