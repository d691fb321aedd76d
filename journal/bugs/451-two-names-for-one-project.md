# 451: One repository or image got two names

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

**Found by** a model that tested the importers.

**How it showed.** Clones over HTTPS on 8443 and SSH on 2222 did not meet. Nor did `localhost/billing:1.4` as a report's image and as `--project`.

**Cause.** Only some ports were dropped, and a host with no dot made a plain name.

**Fix.** Every port goes. `localhost/` and a digest mark an address. The same kind had two more members: `ssh.` or `altssh.` before a host, and
Bitbucket's `/scm/`. A plain `app:2` stays as typed, as the manual promises.

**What did not work.** The original case gets the right names now, and still fails, with counts of 1. Its two scans have the same results and end in
the same second, and differ only in provenance. By [434](434-a-ci-step-renames-a-run.md) such reports are copies, since each equals the report with no
provenance. With an hour between the scans, the case gives two findings of 2.

**Test.** `TestProjectsHaveOneSpelling`. Without the fix: `localhost/billing:1.4`. Two rows that kept a registry's port were changed.

**Cost.** Projects with a port are renamed. Two servers on one host that hold the same path are one project.

## Why the original case cannot hold

Its second pair is a report with `properties.imageName`, and the same report without. Those are the very bytes of a report and its copy to which a CI step added a property, which must count 1. Its first pair differ
only in `repositoryUri`, as do two copies to which different CIs added their own clone's address. Each of the two is also a copy of the bare report, and a claim has one run, so all three have the same.

We weighed treating provenance as `--run` is treated, with a second claim under the bare run. Then the commonest order counts 2: the author imports the bare report, and someone imports the CI's. An agent whose own scan
says the very same as another's, to the second, is counted by giving `--run`.

**Closed as a limit.** [No report can tell](../design/what-a-log-cannot-say.md), so `--run` says.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. Ada scans, and Bo imports a copy of her report: 1.
2. Each scans, with a tool that writes no time: 2.

| Idea | Why it fails |
| --- | --- |
| Put the file's time, owner or inode in the run. | Every download then counts. |
| Count an agent whose `--root` holds the scanned files. | An agent that only triages has a checkout too. |
| Count a report that comes from a pipe. | So does `curl` or `zcat` of a copy. |

The import says when a claim did not count, and names `--run`.

## A further attempt

By another model. We ran clang 14's analyser twice on one file, a second apart, to look for anything that differs between two true scans. `cmp` found the two SARIF reports equal, so the second is also a copy of the first. Both histories stand.

Topic: Importing
