# The loose checks, read again

A model that wrote none of them held rows K45 to K62 of [the open bugs](open-bugs.md) against the code, at about 57feb803. It ran nothing, and tried none of the tightenings.

| Row | Verdict | Smallest tightening |
| --- | --- | --- |
| K45 | Stands. A pending claim with two copies is promised to survive one lost disk. | Delete `copiesStay`. |
| K46 | Stands in part. The second checker holds its whole listings to a partial `connected`, but not single reads. | Count the nodes whose claims a read lacks, as `check_looks.py` does. |
| K47 | Stands. | Run `TestProceduresUnderLoad -long` and `test/outsider` in CI. |
| K48 | Stands. | Ask that the claim had a 202 `pending`, or an attempt with no answer. |
| K49 | Stands. `load` was not read. | Skip a finding only if its void or revocation came after its first claim could go. Judge each far horizon. |
| K50 | Stands for CI. The second checker has curators, and judges joined counts across a drop. | That of K47. |
| K51 | Stands. | Judge a drop against the old claims together with those gained, and trace the alarms. |
| K52 | Stands. The manual lets a `default_at` move under wrong clocks, but the checker takes any amount. | Bound it by the offsets that were inflicted. |
| K53 | Not settled: only searched. | Send `report` and `fresh=true` first. |
| K54 | Stands for voids. The walk along links was not read. | Have `mayComeBack` ask when the void came, and `spendsForGood` take voided keys. |
| K55 | Allowed: a fault "may cost time", and `TestAvailability` says where a node may not refuse. | Put the longest time with no answer beside the verdict. |
| K56 | Stands, by the journal. The scenarios were not read. | Run one of them on the unchanged build too. |
| K57 | Stands for voids: only scripted tests use the default. The other two parts were not read. | Drop `--dated-only` in one fault test with right clocks. |
| K58 | Gone. An audit starts again if a node drops claims meanwhile. | |
| K59 | Stands in part. CI starts every short case, but none of the long ones, and ignores the result. | Have `run.py` fail on a broken case, and CI heed it. |
| K60 | Stands: the 575 ms and the 7 s are there. | Bound the refusals in the first 7 s. |
| K61 | Stands for `TestAnyMajorityRestartsAndNoFewer`. The other five were not read. | Ask that two stopped nodes hold each claim that it excuses. |
| K62 | Gone in part. 06b118f2, eb339402 and fa5ab2a9 were read: they change only the set-up, each for a stated cause. 90db1573 was not read. | Read it, and switch the rules on fresh seeds. |

Topic: Reviews and whole-lab checks
