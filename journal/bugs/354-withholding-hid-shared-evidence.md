# 354. Withholding a witness removed the warning of shared evidence

Found in an earlier round. A withheld claim's evidence was left out of the comparison, so two witnesses with one log looked independent.

8ea00bc had already mended it: the piece is listed as `withheld`, with its origins and no text. `TestSharedEvidenceStaysWithoutItsTextWhenAWitnessIsWithheld` covers it,
and the oracle checks "who shares anything" with random claims withheld. We changed nothing.

Topic: Counting
