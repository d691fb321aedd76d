# 607. A setting in another letter case overrode the proper one

Found by a model that tested the importers and the files that people write.

With `api = …` in `settings.toml`, a later `API = …` moved the API without a word. The TOML decoder matches names in any case, even when told to refuse unknown ones, and takes the last.

A name that is set twice, in whatever case, is now an error that gives the line. We first meant to refuse every name that is not in lower case. But a file that has only `API` works today and means one thing, and an upgrade must not stop that node.

Without the fix, the new row of `TestBadSettingsAreRefusedByCause` "gave <nil>". The cost is that a node with both spellings does not start until one is deleted.

Topic: Running a lab
