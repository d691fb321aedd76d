# 630: Four things that misled an operator

**Found by** a model, in an earlier check.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One dead node of five fired the critical `EchomemSplit`. | The rule was a share of the roster, and one of five is a fifth. | It allows one node, or a tenth of them. | The series `small` in `deploy/testdata/alerts_test.yml` |
| The alerts and the guide tied 429 to a full pool. | A full pool gives 507. | `EchomemPoolFull` looks for 507 on a disk that has room. | The same file |
| SIGHUP ended a node without a word. | Nothing handled it. | It reloads the API's certificate. | `TestACertificateIsWarnedOfAndRenewedInPlace` |
| A node of another version was logged as misbehaving. | Its Hello could not be read. | Every Hello [begins alike](../design/a-wire-that-grows.md), and the peer is named in `warnings`. | `TestAPeerOfAnotherVersionIsAWarningAndAReason` |

`TestPrometheusAcceptsTheRulesAndTheDashboardsQueries` runs that file. **Cost.** A script that stopped a node with SIGHUP must use SIGTERM.

Topic: Running a lab
