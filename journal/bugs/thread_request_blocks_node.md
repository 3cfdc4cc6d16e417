# A thread request blocked the node

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A thread of 1 MB kept the node from answering until its relay dropped the link.

**Cause:** Listing the replies to each reply parsed up to 64 ancestors again.

**Fix:** One traversal lists the tree and parses each entry once.

**Test:** `listing_nested_replies_takes_linear_time`.
