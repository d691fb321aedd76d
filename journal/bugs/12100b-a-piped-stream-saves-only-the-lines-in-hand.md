# 12100b. If the node is away, a piped import of JSON Lines saves only the lines in hand, and those that wait in the pipe are lost

A model found this on real processes. It is open. [Its case](../../test/open/12100b-a-piped-stream-saves-only-the-lines-in-hand.py) is expected to fail.

A job pipes JSON Lines into `import - --mine` while the node is away. It writes one sighting, two more a few seconds later, and ends with no error.
The import saves the first line in a file, and exits with 3, "worth retrying". The two lines that waited in the pipe are gone, and nothing says so.

**Promise:** (exit 3 means that a retry is worth it), and docs/import.md: what the node does not take from a pipe is saved in a temporary file.

**Cause:** internal/tools/importer/publish.go:Publish stops reading a stream of JSON Lines at the first round that fails, since such a stream may never end.
With CONTROL the job writes all three lines at once.

Topic: Importing
