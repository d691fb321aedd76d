# 4194. A slow peer makes a node forget what expired

Found by a model that tested from outside. One of two hosts restarted an hour slow. An expired id then read 404 on both, and a relay of it stayed pending.

**Cause.** A cut that the lab's time no longer allows is left, and only one that a looser policy ends is remembered.

**Still open.** Not attempted. Left to try: remember it too, for as long as the step back has not stood.
