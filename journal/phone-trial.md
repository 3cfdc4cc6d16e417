# An independent trial of the phone features

Somebody who wrote none of them tried alerts, push, pairing, the Chinese screens and low-power mode before release 0.5.0. Each case ran once, with real processes,
at a load average of 100 to 260 on 32 cores. No phone and no real push service was involved.

## Wrong answers

No loss or leak was found. Each test failed before its fix.

| Finding | Cause and fix | Test |
|---|---|---|
| After a mirror restarted with `--no-push`, a device still counted its chat as covered. With push on again it got none. A device that had been refused stayed uncovered. | A restart that loses no entry repeats no request. A change of the push origins now clears the mirror's history, like one of its quota. | `device_registers_again_when_its_mirror_restarts_with_other_push_origins` |
| The pairing dialog said "Connected" after the link had ended. | It kept its last step. It now follows the links, but cannot tell one nearby phone from another. | `direct-links.lan.js` |
| A muted member's held-back message said that its sender had left or was removed. | The label named only removals. It now also names mutes and restrictions. | `messages-labels.spec.js` |
| A report showed two lines of the reported text, and a tap led to the edited message. | It had the style of a quote. It now shows all that the node gives, 200 characters. | `messages-labels.spec.js` |
| A retiring relay waited for an admin "to come online" who was online and had not enrolled. | The app's hint omitted that condition. | None; wording only |

## What worked

| Area | Cases |
|---|---|
| Push, from native devices to a mock service | One push after each of: a restart of the mirror, its restore from a backup without the subscription, its death and replacement, its removal and return, and the death of the device's other relay |
| The feed, on two native devices | One alert per message. A stale device raised none for a chat that was read or muted meanwhile. Mentions passed a mute. Hidden previews, a recall, an exclusion during a send, and malformed `mentions`, cursors and timeouts. |
| Pairing, in network namespaces | 150 s between the scans with IP candidates, 200 s with mDNS names, and 70 s between Chromium and Firefox in either role. Pairing a linked phone again. A picture without a code. These ran with an engine from earlier that day. |
| Reports and mutes, in Chinese at 360 px | Edited, edited twice, deleted, recalled and hidden messages; removed authors and reporters; reasons of 180 and 200 characters. A stale second device's messages and edit stayed hidden from the others, and appeared when the mute ended. |
| Low-power mode, on loopback | The alert came 0.6 s after a message that followed 70 s of idling, 40 changes of mode and network, or a resume. After 40 s without the relay it took 2.2 s. `android/test-java` passed. |

## Left as it is

- A chat that moves to another mirror while the app is closed causes no push until the app is opened: only the device may give out its key. A dead mirror still counts as covering its chats.
- A cut of 10 s with a message in flight ended a paired link, as the link's timeout of 9 s requires. Without a relay the message then waits for another pairing.
- A phone that shows its answer has no scan button. If the other reloads, or both scan a photo of an offer, the dialog must be reopened, and the failure's text blames the Wi-Fi.
- Hiding previews leaves the notifications that are already shown unchanged.
