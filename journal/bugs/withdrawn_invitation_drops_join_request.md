# A withdrawn invitation drops a request to join

**Found by** an independent check of devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom** Opening a group link succeeded, but the admin got no request.

**Cause** The device accepted its held invitation and discarded the link.

**Fix** It stores the link until the join ends, and sends a request if that ends in an exclusion.

**Test** `link_sends_a_request_when_the_held_invitation_was_withdrawn`.
