# K2. A loss stops failing backups once the horizon passes it

It was a known limit, from the project's own journal. A claim that runs had reported as lacking was excused as soon as it was old, and then forgotten.

A snapshot now carries its unproved [bookmarks](../design/lost-or-expired.md) on. The test is `TestEachRunFailsAfterALossFromBeforeTheHorizon`.

Topic: Backups and exports
