# 11600b. If two agents attach the same new file at once to a store that writes in place, and the later upload breaks off, the confirmed file is torn

A model found this on real processes. It is open. [Its case](../../test/open/11600b-two-first-uploads-at-once-tear-the-file.py) is expected to fail.

Two witnesses attach the same new input at once, to a store that writes in place, as rclone's WebDAV and S3 servers do. The first is confirmed. The second's upload then arrives, and breaks off.
The file that the first witness's claim names is lost for good.

**Promise:** "a failure leaves at worst a file that nothing names" (journal/design/attachments.md).

**Cause:** internal/artifacts/checked.go:Put finds the file missing and then writes under its final name, with nothing to keep another's upload from between the two.
With CONTROL the second upload does not break off.

Topic: The API, clients and the page
