# 4924. Conclusions are slower to evaluate

Found by a model that traced [4923](4923-a-watch-that-is-behind-falls-further-behind.md). On the same store a new watch named about 500 findings in its first second, where d8657268 named 2,000.
Behind five voids, and before 4923's fix, they named 370 and 1,060 a second. These are single runs on busy cores.

**Cause.** A root is now judged in its own finding, and each derivation between is graded. That walk takes 44% of such a watch's time.

**Not fixed yet.** It is the cost of the right counts. Left to try: keep a conclusion's basis across records that do not touch it.
