# 12102, 13001, 13002 and 13400. A killed pager's command delivers a rise after its fall

A model testing real processes killed a pager whose `--exec` was slow. The next pager repeated the rise and delivered the fall, and then the old command delivered its rise.

Nothing ended the command or waited for it. A small shell now keeps a lock beside the state for as long as the command runs, and the next pager waits for the lock.
A signal at the pager's death would reach only the shell, and not the program that it runs.

The wait ends after 5 minutes, so that a hung command does not hold up every page. A command that takes longer can still come late.

At first the command itself inherited the lock, as descriptor 3. A model that tested that lost every page of `--exec 'cat >&3' 3>>pages` into the lock file (13001), and found that `exec 3>&1` dropped the lock (13002).
Another found that the shell then waited for a command that had ended, where nobody reaps orphans (13400). It now looks at the process's state, which `TestACommandThatHasEndedKeepsNoTurnThoughNobodyReapsIt` shows.

`TestAPagerWaitsForTheCommandThatAKilledOneLeft` and `TestACommandKeepsTheDescriptorsThatItsPagerWasGiven` show these.

Topic: Watches and the pager
