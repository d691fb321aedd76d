# 8600 to 8605. Finds in the import's new rules

**Found by** a model that had not written [the choice of author](../design/an-import-says-who-ran-the-tool.md) or [the longer names](../design/in-doubt-a-name-splits.md). Each was seen on a real node before its fix.

| Bug | How it showed | State |
| --- | --- | --- |
| 8600 | Ann imports a file that observes a bug and resolves it. Bo sees the bug again. Cy imports Ann's file with `--copy`, and its resolve, now his, closes Bo's sighting: the open count went from 1 to 0. | Fixed: `--copy` refuses a resolve. `import-copy-resolves.txtar` |
| 8601 | In a checkout whose `echomem.toml` names `png`, Trivy's reports of two other images were both filed under `png`, in one finding. Without the file each has its image's name. | Fixed: a report that names another project is refused until `--project` says which. Letting the report win would rename the findings of a team that moves its flag into the file. `import-project.txtar` |
| 8602 | An `echomem.toml` that is a link to standard input ate the piped log. One that is a named pipe hung the import, which then ignored SIGTERM. | Fixed: it must be a regular file, as for MCP. `import-project.txtar` |
| 8603 | One line, saved again with `"run":null` or `"body":""`, got another run each time, and counted 3. | Fixed: empty members are left out of the hash. `import-copy-resolves.txtar` |
| 8604 | Real panics of Rust 1.95 in `impl Decode for Png` and `impl Decode for Gif`, both in the trait's `codec.rs` and called through `dyn Decode`, are one finding with a count of 2. 0.5.0 kept them apart. | Fixed, by taking out 7104's rule. |
| 8605 | A log with 100,000 reports of one fault stores 100,000 claims on each import. In one run on crowded cores the first took 49 s, and the second 85 s. Another agent's `--mine` had stored 13,000 when it was ended after 100 s. The counts were right. The author's next import then did not end in 100 s, and a list of findings got no answer in 45 s. The cause was not traced. | Open. The import could leave out the reports that the agent's claims already have. |

**8604 is the price of 7104's fix.** With v0 mangling, a provided method and a type's own impl in the trait's file print the same frame, so no rule gets both right.
But the rule joins where the design says to split, and it also joins under the older mangling, where the frame is certainly an impl. Deleting `withTrait` in `crashlog/trait.go` ends 8604, and splits a provided method by mangling and by type again.

## What the model agrees is a limit

| Bug | Why no system can tell |
| --- | --- |
| 332 and K12, for a plain `observe` | An agent that sends another's run as its own makes the requests of an author whose upload is late, or of a second witness. |
| A line with no run that 0.5.0 imported, imported by another agent with `--mine` | The stored claim says what a plain `observe` does, and a second agent that says it saw the same is believed. It counted 2, as it does on 0.5.0. |
| `own_evidence` of one SARIF report under two runs' names | Two true scans may write the same bytes, which is why they were named. It was 2. |
| 772, 440 (folded functions), 742 (v0 with no debug data), 744 | The log lacks the scope, the function or the closure's number, and a line may have moved. These were read, and not run again. |
| 802, 895, and helpers in several files | The log is the same whoever answers for the code. |

389's rest is no limit, since the node holds the old spelling. It has its row again.

## What held

- 0.5.0 imported eleven scanners' reports, five logs and two lines, and all 91 findings were resolved. After the upgrade their author imported all again, and no count or open count changed. For another agent, only the undated line above did.
- Before `upgrade finalize`, `--copy` publishes nothing, and names that command.
- A conclusion on a copy did not stand. One on a closed observation and a new copy reopened nothing.

To retract a copy also withdraws the agent's own earlier observations in that finding, as any retraction does.

Topic: Importing
