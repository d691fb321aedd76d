# 12106, 12108, 12115, 12116 and 13155. An import takes the wrong settings

A model testing real processes found it.

| Number | How it showed | Now |
| --- | --- | --- |
| 12106 | Under `ECHOMEM_IMPORT_AS=mine`, `--mine=false` and MCP's `"mine": false` counted. | They shut out the variables' word that it is mine. |
| 12108 | Outside a checkout, any parent's `echomem.toml` was taken, so two programs' crashes confirmed each other. | There only the working folder's is. |
| 12115 | A root of another machine hid the checkout's file. | That file applies. |
| 12116 | Under a project's file, a log that began with 64 KiB of JSON was taken for requests. | With no request near its top, it is a log. |

**Cause.** False was the same as unsaid, and the project's file was sought and applied by other rules than its flags.

**Fix.** As in the table.

**Cost.** An import from a subfolder of a project that is no Git checkout needs `--root`.

**Test.** The scripts `import-author` and `import-project`, and `TestAReportTakesItsProjectFromTheProjectsFile`.

**13155.** A model that tested this fix found that a SARIF report, which needs no project, was then filed apart in silence. Outside a checkout, a report or a log is now refused, with the name of the file above, until `--root` says whether to use it. `--project` is not enough, since the file's other keys shape subjects too. The script `import-project` shows it.

Topic: Importing
