# 4421. A padded health report could not be passed on

Found by fuzzing the decoder of peers' frames. A report of only unknown fields was read, but its encoding was then too short for any reader. By reading, one faulty peer could so have made sound nodes refuse each other's frames.

**Cause.** A list's least size counted bytes that the reader skips.

**Fix.** A report with no key, version or process is refused.

**Test.** `TestAReportOfOnlyUnknownFieldsIsRefused`, which fails without the check.

Topic: The mesh
