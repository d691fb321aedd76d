# 3458. A cut-off site gives 201 though zones are required

Found by a model that tested from outside. `zones require` succeeded without reaching it. It now needs every permanent node, before and after signing, which takes 5 s more.

Test: `TestZonesAreNotRequiredBehindANodesBack`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: The mesh
