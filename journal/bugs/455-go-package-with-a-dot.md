# 455: Two Go methods were one in a package with a dot

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** Panics in `(*Map).Decode` and `(*Seq).Decode` of a package `yaml.v3` were one finding, `yaml%2ev3..Decode`.

**Cause.** Go prints that dot as `%2e`. The name was then not known for Go's, and was read as C++, which drops what is in brackets.

**Fix.** A Go name may hold all that an import path and an identifier can, letters outside ASCII included.

**Test.** `TestNoReportIsLostOrJoined`, which got `yaml%2ev3..Get`.

**Cost.** Those subjects change.

Topic: Importing
