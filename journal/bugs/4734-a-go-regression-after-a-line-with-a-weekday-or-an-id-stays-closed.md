# 4734. A Go regression at the same lines stays closed

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by a model that tested from outside. It is the rest of [3003](3003-a-go-regression-in-a-newer-build-stays-resolved.md). A panic comes back in a later build with the same frames and line numbers, as after a revert. Its finding stays closed unless it has a `--run`.

**Cause.** Only the program's own output tells that log from the old one.

**Not fixed.** Two rules compared the line before the panic, and both made copies count (4630, 4732). To read a whole date there fails too, since these two give the same bytes and flags:

1. The fix is reverted. On Friday the service logs `Fri Jan  8 11:00:00 up`, and panics as before: open.
2. On Friday a job logs that line, and then prints the old panic that it was given to look at: closed.

`--run` tells them apart.

Topic: Importing
