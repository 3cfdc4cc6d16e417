"""Steps: damage destroys an exclusion on the mirror. A member that never got it connects, and later the admin.

Expected (MIR5): the mirror, which syncs nothing without the exclusion, is `pending` until the admin returns, and then `active`.
Got: it was `active` throughout.
"""

from driver import poll_until, report_failures, wait_until
from mirror_damage import lose_exclusion

relay, admin, reader, group_id = lose_exclusion()
wait_until(lambda: reader.get_mirror_state(group_id) == "pending", "the reader notices the restart")
is_active = poll_until(lambda: reader.get_mirror_state(group_id) == "active", 20)
admin.start(relay)
wait_until(lambda: "from the admin" in reader.get_texts(), "the reader gets the message")
wait_until(lambda: reader.get_mirror_state(group_id) == "active", "the mirror is active again")
report_failures("waiting mirrors that are shown as active", int(is_active))
