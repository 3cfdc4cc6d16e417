# A handover reached only one of two mirrors

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** With no member online, the second mirror never got a leaver's message, and the loss of the first lost it.

**Cause:** One mirror's receipt ended the handover, and mirrors have no data channel until a member starts the next epoch.

**Fix:** A mirror's receipt suffices alone only if it is the only mirror. While there is no epoch, a mirror repeats the handover
to the others.

**Test:** `handover_reaches_a_second_mirror_while_no_member_is_online`.
