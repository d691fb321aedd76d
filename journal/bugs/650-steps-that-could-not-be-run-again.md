# 650. Four steps of the guide could not be run again

Found by a model that ran each step twice, and cut short, with stand-ins for SSH and systemd. Nothing was lost, but each left a node stopped.

| Step | Cause | Fix |
| --- | --- | --- |
| `install_node`, cut after the folder was in place | It took its own folder for an earlier node's. | A file `installing` marks the folder until the node is started. The key must be the bundle's. |
| `upgrade_all`, cut once the nodes were stopped | It asked a stopped node for the roster. | It keeps the roster in a file until it ends. |
| The line that sets `metrics`, run twice | The setting was there twice. | It is added only if it is missing. |
| The third wipe of a node | `data.old/data` was in the way. | Each old folder gets a name of its own. |

Starting whatever folder is there would have been simpler, but might start a retired machine, or another lab's.

`TestTheGuidesCopiesAreWholeOrChangeNothing` failed without the first fix. `TestTheOperationsGuide` now runs the last two steps three times, and failed on the old text. Only the first case has cut `upgrade_all` short, and it now holds. There is no cost.

Topic: Running a lab
