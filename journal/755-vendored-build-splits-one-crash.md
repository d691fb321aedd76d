# 755. A vendored build splits a Go crash in a dependency (open)

Found by a model that read the fix for [748](748-faults-deep-in-a-go-package.md), which caused it. A dependency is known only by the version in its path, which a vendored build lacks. So one panic is two findings.
