# 700. A copy of a C++ log, imported across a split, can count in another finding

**Found by** the model that fixed [493](493-a-logs-subject-changes.md), by reading what was left. The last release has it too.

**How it shows.** Ada imports crashes in `Reader::get` and `Writer::get` of one anonymous namespace, which become `get` and `Writer::get`. Across a split, Bo imports her log of `Writer`. His node knows neither, so it is `get`, and that finding has 2 after the heal.

**It stayed open at first.** Bo's node holds nothing, so his subject is a function of the log alone. It must be `get` to meet gcc's first report of that crash on another node, and must not be to stay apart from `Reader`.

| Option | Why not |
| --- | --- |
| Always give clang's scope to a new finding | It mends this case. But any crash in an anonymous namespace then splits by compiler when the first reports do not see each other, and needs no second function of its name for that. |
| Refuse C++ logs in a split | Publishing is promised there, and two imports at one moment would do the same. |
| Compare runs across findings | One job's two crashes would be one witness, and a count would depend on other findings. |

**What was done.** The import waits for a node that is catching up. A copy in a second finding is not used to place later crashes (`TestACopyThatBeganAFindingDrawsNoOthersThere`).

**Closed** by [naming a crash by its log alone](../design/names-from-the-log-alone.md). A copy has its original's name on any node. The two functions of the case are now one finding, with a count of 1.

Topic: Importing
