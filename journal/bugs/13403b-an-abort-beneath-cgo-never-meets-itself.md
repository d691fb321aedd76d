# 13403b. Two runs of one abort beneath cgo become two findings unless it is a failed assert, so the second witness is not counted

A model found this on real processes. It is open. [Its case](../../test/open/13403b-an-abort-beneath-cgo-never-meets-itself.py) is expected to fail.

A Go program calls a C library through cgo. Two agents hit the same call of abort there, which prints nothing. They give two findings of count 1.

**Promise:** a real second finding is not dismissed;

**Cause:** Go's report has no frame of C, so internal/tools/importer/crashlog can tell one abort from another only by the line that a failed assert prints.
With CONTROL the library fails an assert.

Topic: Importing
