# 362. The pending list ended early after a restart

Found by a model that tested histories. Paged across a restart, the list gave 100 of 300 claims and ended as if whole.

Its cursor was a slot in the pool's memory, and each start numbers the slots afresh. The cursor now also holds a random number that the store picks as it opens, and one of another opening gets a 422.
Listing in id order would let it go on, but the pool keeps no such order, so each page would read all of it.

`TestACursorOfThePoolIsRefusedAfterARestart` got no error without the fix. The cost is 8 bytes in the cursor.

Topic: The API, clients and the page
