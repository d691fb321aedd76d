# 625. Slow readers were cut off, and stray paths got odd replies

Found by an earlier check.

| What showed | Cause | Fix |
| --- | --- | --- |
| A caller that read a large reply at 20 KB/s was cut off after 30 s. | One deadline covered a whole reply. | It was mended with [slow callers](../design/slow-and-frozen-callers.md): each chunk has its own. `TestASteadySlowReaderGetsAWholeReply` covers it. |
| A path such as `/claims` got a 404 in plain text. | Everything outside `/v1/` went to the page's file server. | Only `/`, `/index.html` and `/page/` do. The rest get the usual problem document. |
| `/v1//status` got a 307 with no coverage headers. | The router redirects such a path before any handler runs. | The headers are set first. The redirect stays, since scripts that join an address ending in `/` follow it today. |

Without the last two, `TestUnroutedRequests` reached the page for `/claims`, and printed "the coverage of a redirect: got , want 2/3". Each request's path is searched twice more.

Topic: The API, clients and the page
