# A newcomer reads the short manual

The manual had just been cut by half. A model that had never seen echomem followed it at 40d9b9e6, from the README, `docs/` and `--help` alone.

The demo, the start page's blocks and the tutorial worked as typed, as far as a page. So did a proof, zones in a new and a running lab, an ephemeral node,
a move, both clients' snippets and MCP. The program and the Python package also worked outside the checkout, from a release archive and from a local git URL.
All of it ran on loopback. Real SSH and systemd, a browser, TypeScript, containers and pip with an index were not tried.

## What misled it

| Page | Trouble | Now |
| --- | --- | --- |
| Start | `enrol agent NAME --read-only` failed for want of two flags. | The whole command. |
| Operations | `release.sh v0.3.0` gave today's code the name of the release that it upgrades. | The reader names it. |
| Operations | The webhook's `--verdict exploitable` silently pages no imported crash, whose verdict is `reported`. | It says so. |
| Operations | Rekeying a node had no command, and did not say that every token changes. The old one got 401. | Both. |
| Operations | After zones in a new lab, "Add machines" fails, since `enrol node` needs a zone. | It says so. |
| Agents | The install with no index failed on `bdist_wheel`, since `python3` was not the system's. The cut had lost `/usr/bin/`. | Put back. |
| Triage | `next` may give nothing, and a pager's state file refuses another threshold. | It says so. |
| Several | `CITED`, "curator" and the status's "uplink" came with no meaning. | A link, a flag and the glossary. |

Every block that a test runs worked. The commands that failed were in sentences, which no test runs.

## What the cut had lost

It then read the list of earlier promises, and the old manual's pages for users and operators (2ee35f43), against the new pages and the help.
The old API, concepts and internal pages were checked only through that list. No main promise or upgrade step was missing. These came back, in about 400 words with the mends above:

- MCP: what agents' text a headline has, how to get exact text, and what the API refuses without the guard. The clients' time-out.
- The page: where a drawing is cut, and that it hides counts while catching up.
- Imports: what is left out with only a warning, a tool that failed, prefixed lines, results that share a subject, and a line's `finding`.
- Operations: a drain under zones, two machines on one bundle, a stolen key that `--replace` leaves valid, and a restore under a policy.

These stayed out, since the output or `--dry-run` shows them: the sizes at which MCP cuts each list, the guard's table of matches, the page's views and focus,
and the exact rules for SARIF roots, tools' names and C++ frames.

One blemish remains: in a lab that requires zones, the status of an ephemeral node with no zone has a blank before "(the lab requires zones)".

Topic: Reviews and whole-lab checks
