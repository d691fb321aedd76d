# 11700, 11612, 11614. `similar` asked or answered amiss

A model testing real processes found it. It showed a confirmed exploit only as "benign; count 1". It missed a log that had just been imported under a repository's address, and it searched for the names of two files as words.

**Cause.** It kept the best worded finding of each subject, did not spell the project as an import does, and joined its arguments before it looked for a file.

**Fix.** A subject keeps its best score, but is shown by the most witnessed of its findings that are alike. The project is spelt as in an import. Several files are each a question.

**Cost.** A search counts up to 32 findings, where it counted only those that it listed.

**Test.** The script `similar-questions`.

Topic: The API, clients and the page
