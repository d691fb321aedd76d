# 615. One NaN failed a whole Python batch

Found by a model that followed up [612](612-one-bad-item-fails-a-go-batch.md). The batch is encoded as one, and JSON has no NaN, so `publish_batch` raised an error that named no item.

A confidence that is not finite now gets a 422 `Problem` in its place, and the rest is sent. It costs a test for each item. `test_a_nan_is_refused_alone` raised `ValueError` without the fix.

Topic: The API, clients and the page
