"""Steps: damage destroys both copies of an exclusion on the mirror. The admin stays offline, and a member that never got the exclusion writes.

Expected (OPS9, MIR1): the mirror stores the message.
Got: it syncs nothing of the group until a member that holds the exclusion connects.
Cause: every epoch that the member knows is also known to the excluded user, so the mirror uses none.
"""

from driver import poll_until, report_failures
from mirror_damage import lose_exclusion

_, _, reader, group_id = lose_exclusion()
reader.publish("from the reader", group_id=group_id)
is_stored = poll_until(lambda: reader.count_stored_elsewhere(group_id=group_id) == 1, 40)
report_failures("messages that the mirror does not store", int(not is_stored))
