# 12102b. If a killed pager's `--exec` runs on for over 5 minutes, it can deliver a rise after the next pager has delivered the fall

A model found this on real processes. It is open. [Its case](../../test/open/long/12102b-a-killed-pagers-command-outlasts-the-next-ones-wait.py) is expected to fail.

A pager is killed while its --exec command hangs on a rise, and is started again. The new pager waits 5 minutes for that command, and then repeats the rise and delivers the bug's fall.
The old command then delivers its rise, so the receiver's last word is that the bug stands, for good. It takes six minutes.

**Promise:** `--exec` gets reports in order, and a kill repeats only the current one.

**Cause:** the pager (cmd/echomem) waits for the old command's lock for 5 minutes, and then goes on without ending that command.
With CONTROL the command takes 9 s.

Topic: Watches and the pager
