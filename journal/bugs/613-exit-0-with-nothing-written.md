# 613. Commands exited with 0 when their output could not be written

Found by a model that tested the clients. On a full disk `echomem findings > file` left an empty list and said nothing, since the printing of text drops its errors.

Standard output now keeps its first error, and the program checks it once, as it ends. That covers every command, where a check in each would miss some. The message says that the command was carried out, so that nobody publishes again for it. It costs nothing.
`TestAnAnswerThatCannotBeWrittenIsAFailure` got exit status 0 without the fix.

Topic: The API, clients and the page
