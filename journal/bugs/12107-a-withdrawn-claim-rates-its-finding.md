# 12107. A withdrawn claim rates its finding for good

A model testing real processes found it. A revoked agent had ended its body with "Severity: note". The bad write that a sound agent then imported came after a leak. A retracted claim and a copy did the same.

**Cause.** A finding was rated once, by its first claim on the node.

**Fix.** It is rated by its first standing claim, whenever its count may have changed. What is remembered is the severity of a claim, which cannot change.

**Cost.** Each rating reads the finding's head, and evaluates a finding in which something may not stand.

**Test.** `TestNextRatesAFindingByItsFirstStandingClaim`.

Topic: The API, clients and the page
