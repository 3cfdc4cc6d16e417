# Web Push

A browser device syncs only while its app is open. Its service worker cannot open the store, so a push can say only that something has arrived.

| Question | Options | Choice |
|---|---|---|
| Who posts | The device's relay; the author's device; the chat's mirror | The mirror. A forwarding relay cannot tell a message from control traffic, and authors would learn every member's endpoint. The mirror already knows the roster and each entry's author and kind. |
| Whose VAPID key | The relay's; the device's | The device's. A browser has one subscription, bound to one key, and a user's chats have several mirrors, which get replaced. The key is good for nothing but pushes to that device. |
| How it gets there | A new protocol; the mirror request | The request. It is authenticated, crosses forwarders, is retried, and is repeated after a mirror has lost data. It grows by one byte, and by one per group in each direction. |
| Body | An encrypted chat id; none | None. It needs no encryption library, and the worker could not look up a name. |
| HTTPS roots | `webpki-roots`; the system's | The system's, which get updates without a release |

Only the chosen options were built.

The device stores which subscription each mirror last answered for each group, and asks again whenever that differs from what it wants. So a mute on another device,
a cancellation while offline and a new mirror all take one path. It writes a row before the first request, because a lost answer must not leave a subscription that is never cancelled.

A relay's step only notes which logs grew, and only for groups with a subscriber. The daemon takes due pushes once a second, 64 groups at a time, and posts them on other threads.

A mirror also pushes to a device that is online. It cannot tell: a frozen tab keeps its link for some time, and most members reach a mirror through other nodes. The service worker asks
the open pages instead. The first push of a minute is immediate; the one at its end can announce a message that the user has read meanwhile.

Invitations cause no push. They arrive in the inbox, where a relay cannot tell them from other envelopes or apply the user's blocks.

Chromium cannot be pointed at another push service, so the end-to-end test uses Firefox.
