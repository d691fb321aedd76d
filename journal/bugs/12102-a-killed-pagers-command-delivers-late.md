# 12102. A killed pager's command delivers a rise after its fall

A model testing real processes killed a pager whose `--exec` was slow. The next pager repeated the rise and delivered the fall, and then the old command delivered its rise.

Nothing ended the command or waited for it. It now inherits a lock beside the state, for that one delivery, and the next pager waits for the lock.
A signal at the pager's death would reach only the shell, and not the program that it runs.

The wait ends after 5 minutes, since a daemon that the command started would hold up every page. A command that takes longer can still come late.

`TestAPagerWaitsForTheCommandThatAKilledOneLeft` shows it.

Topic: Watches and the pager
