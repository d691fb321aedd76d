# 4924. Conclusions are slower to evaluate

Found by a model that traced [4923](4923-a-watch-that-is-behind-falls-further-behind.md). On the same store a new watch named about 500 findings in its first second, where d8657268 named 2,000.
Behind five voids, and before 4923's fix, they named 370 and 1,060 a second. These are single runs on busy cores.

**Cause.** A root is now judged in its own finding, and each derivation between is graded. That walk takes 44% of such a watch's time.

**Partly fixed.** A request read an origin's retractions in a finding again for each root and each parent, graded short chains anew for each conclusion, and read the hashes of roots with one clock at each comparison. It now does each once.

| `BenchmarkNameConclusions`, 12 rounds on busy cores | Before | After |
| --- | --- | --- |
| Level 4 | 409 ms, 930,000 allocations | 306 ms, 479,000 |
| The former rules | 101 ms, 305,000 | 93 ms, 143,000 |

**What is left** is still three times the former cost. A quarter is the evaluation of the roots' own findings, which each new record discards, and a quarter the grades.
Left to try: keep those evaluations across records that touch none of their claims. The case is `test/open/long/4924-conclusions-are-slower-to-evaluate.py`.

Topic: Counting
