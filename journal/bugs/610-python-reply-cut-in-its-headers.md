# 610. Python did not retry a reply that was cut in its headers

Found by a model that tested the clients. `http.client` takes the end of the input for the end of the headers. The empty body then passed for a reply that is no node's, which is final, though the claim was stored.

An empty body with no length is now a broken connection, and is retried. So is a refusal that is cut likewise, which had raised a bare `ValueError`. It costs nothing.
A first try took any empty refusal with a node's headers for cut. That would retry a 404 whose body a proxy had removed, and an existing test caught it.

`test_a_reply_that_is_cut_in_its_headers_is_retried` raised "the reply is not from an echomem node" without the fix.

Topic: The API, clients and the page
