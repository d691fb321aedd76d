# 3559. Python called a group's members complete in a split

Found by a model that tested the unchanged program from outside. `members`, `links` and `alike` were never `partial`.

**Cause.** `explain` had a list of the parts that get the view.

**Fix.** Every part gets it.

**Test.** `test_a_link_is_listed_when_asked_for` now checks what each part covers.

Topic: The API, clients and the page
