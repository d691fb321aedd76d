# 12402. A drop gave a witness's evidence to one who had repeated it

A model found it by reading, beside [11303](11301-11303-a-cut-chose-givers-unlike-reads.md), and showed it in a store. Ann gave a core file, Bob gave it beside a file of his own, and Ann gave it again.
A total took her first sighting. Bob was then the first giver, and she looked like a copier.

**Cause.** A cut kept givers only for a claim that was a copier already. Neither Bob's nor Ann's was.

**Fixed.** From feature level 6, an origin whose kept claim repeats its own evidence also keeps its first standing claim with evidence of its own, and the one that first gave that. That is at most three more claims for each origin of a finding.

`TestNoDropGivesAWitnesssEvidenceToOneWhoRepeatedIt` shows it, and `TestAnOriginThatKeepsAnyEvidenceHasItsOwnJustIfItHadBefore` checks the rule on random histories.

Topic: Expiry
