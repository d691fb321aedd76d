# 622. `q` ignores the start of an id under 8 digits (open)

Found by a model that tested the counts, with the 7 digits that git would show.

We left it. `q` is both words and an id, and short hex is often a word: `2031` starts one id in 65,536, so a search for that year among 10 million findings would list about 150 unrelated ones. A 422 would refuse the year itself.
The fix is a parameter of its own for ids. The manual now gives the least length.
