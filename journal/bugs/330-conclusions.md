# 330. Conclusions miscounted

Found in an earlier round. Five agents that each concluded from one log could count 5, because only a conclusion's least run was
compared. A conclusion outlived its roots. Three agents that each tested a patch counted 0, because they had to cite the bug, which
made their claims borrowed.

8ea00bc had already mended all three: a conclusion needs a fresh root in each finding that it rests on, and `about` names a claim without
resting on it. We checked each case of the rule against `TestWhichConclusionsCount`, whose numbers are worked out apart from the code:

| Case | `count` | Its story in the test |
| --- | --- | --- |
| Five conclude from one log and a note of their own | 1 | five conclude from one log and a note of their own |
| One from a log, one from it and a reproduction | 2, and 1 once that is voided | one log, and a reproduction; the reproduction is voided |
| Four from the same two logs | 1 | four conclude from the same two logs |
| From one log, another, and both | 2 | one log, another, and both |
| A job's verdict, and a conclusion from its crash | 1 | a job's verdict, and a conclusion from its crash |
| The crashes are retracted | 0 | the crashes are retracted |
| Observe, get a new key, conclude | 1 | a new key concludes |
| Three test a patch | 3 | three test a patch |

It also has the limit of 256 runs, and voided retractions. We changed no code. The planted bugs `conclusion-outlives-its-roots`,
`one-fresh-root-serves-all-findings` and `only-the-first-run-is-used` put the old faults back for the history checker.

Topic: Counting
