# 4013. A total's dry run hides the findings that go

Found by a model that tested from outside. The dry run said that none of 1,400 claims would go, and `retain` needed no `--yes`. Then 200 of 300 confirmed findings went.

**Cause.** Each round moves the far horizon by what the last kept behind it, and the forecast did not play them all.

**Fix.** It plays rounds until they rest. From the fourth it doubles its stride, so it can forecast too large a drop. Each round costs a marking.

**Test.** `TestAForecastHasAllThatLaterRoundsDrop`.

Topic: Expiry
