# 12106, 12108, 12115 and 12116. An import takes the wrong settings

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

Topic: Importing
