# 621. `prefix=C` listed `cve-bin-tool`

Found by a model that tested the counts. The filter compared with the subject as the index files it, where every `cve-` is in upper case. It now compares with the subject as it would be signed today. A prefix that ends within an id, such as `cve-2`, still finds it.

`TestAPrefixKeepsItsLetterCase` got 2 findings for `C`, where 1 is right. It cost nothing.

Topic: The API, clients and the page
