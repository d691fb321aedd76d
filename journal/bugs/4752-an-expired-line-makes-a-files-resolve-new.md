# 4752. A second import makes its resolve anew after expiry

Found by a model that tried to break this release's fixes. The file's lone observation had expired, and the new resolve closed a regression.

**Cause.** A file is known by its observations, since the fix of 4731.

**Not fixed yet.** Left to try: know it by a resolve of the file's own date too.

Its case is in `test/open`.
