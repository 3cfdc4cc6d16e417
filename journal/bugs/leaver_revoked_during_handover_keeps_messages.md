# A leaver that is revoked during its handover keeps its messages

**Status:** fixed.

**Symptom.** A tablet leaves a group with unsent messages. Its departure arrives and the messages do not. The user then revokes it. When it reconnects, nobody shows or lists them. The tablet keeps its copy.

**Cause.** The only cut-offs are those of the [revoked device's own departure](../device-trust.md#a-revocation-after-the-membership). They cover the messages, so storing those would show them without a decision.

**Options.** Trusting those cut-offs lets a thief deliver messages and deletions after the revocation. Cutting the log at zero marks the device's whole history as late. The primary could name cut-offs although it has left, which needs a rule for a former member's operation.

**Fix.** If only revoked devices signed the departure, the log is also cut at the longest prefix that another user has witnessed. The member that copies the revocation witnesses what it holds in the same
transaction, so the history is not marked late. The rest is stored and listed like any late message. An admin's **Keep** does not move that cut-off, so it applies no deletion.

**Test.** `admin_decides_on_the_messages_of_a_departed_member_revoked_during_its_handover`.
