"""Steps: publish the Korean chat text "ㅋㅋㅋㅠㅠ" and search for its substrings "ㅠㅠ" and "ㅋㅋㅋ". With --control the text has a
space between the two.

Expected: STO8. Search matches every word as a substring.
Got: neither is found.
Cause: crates/shardfeed-node/src/app/feed/terms.rs, fold_characters. NFKC maps compatibility jamo to conjoining ones and then
composes the last consonant with the first vowel, so the normalized query is no substring of the normalized text.
"""

import sys

from driver import Node, report_failures

node = Node("phone")
node.publish("ㅋㅋㅋ ㅠㅠ" if "--control" in sys.argv else "ㅋㅋㅋㅠㅠ")
missed_words = [word for word in ("ㅠㅠ", "ㅋㅋㅋ") if not node.list_all("search", q=word)]
report_failures("substrings that are not found", len(missed_words))
