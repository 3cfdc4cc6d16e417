# Decisions for a member's first minutes

Each problem was seen on the screens of 0.4.0. The tests are in `crates/shardfeed-cli/web/tests` and `tests/node/groups/chats/first_use.rs`.

| Problem | Decision | Rejected |
|---|---|---|
| A cut during the first download restarted it, and after eight failures the page gave up | The worker keeps the whole-file download. After a cut it saves the complete parts in the release's cache and fetches the rest, so a reload and the service worker continue too | Waiting for the service worker: Firefox near its quota must have none. Always fetching parts: they compress less |
| The same in Firefox still took 6.5 MB after a cut at over 70% of 3.2 MB | Firefox ends a truncated Brotli body without an error, so lengths are checked | Trusting the stream's result, which was the first attempt |
| A share link was lost on the way to an iPhone's home screen | A tab with a link selects a manifest without `start_url`, so the app starts at the page's URL. Later launches skip that link. Tested in Chromium with an iPhone's user agent, not on iOS | One manifest without `start_url`: it would change installation on Android too |
| A newcomer had the whole history unread | Each device derives the end of the history from the logical clock of the user's addition, at most its own wall clock. A direct chat has none | Marking as read at the first sync: it swallows what was written after the invitation, and depends on arrival |
| The invitee of a direct chat without a mirror could not write | **Message** creates the invitee's own group of the conversation, as when both write first | Doing so at each acceptance: most complete at once, and would have two groups |
| A group that was created during linking had no mirror | It gets the default when that arrives, if the default was chosen before the group was created | Applying any later choice: the user may have unticked that chat |
| A camera's file name published the time of the shot | A picture, video or recording whose name has three digits in a row, or two numbers close together, is sent as `photo`, `video` or `audio`. The command line and the API choose no names | A list of cameras' patterns misses some. Renaming all loses names that users chose. A name without digits, such as a street's, stays |
| A URL ended at `)` or at a letter outside ASCII | Letters and balanced brackets belong to it. Chinese that follows a Latin letter or digit directly is prose, unless a delimiter follows it | Taking everything up to a space: Chinese prose has none. `/item/T恤` is still cut after `T` |
| A message became read by its top edge, or behind a dialog | Its end must be on the screen, with no dialog open | |
| Replacing a relay took two presses, and prompted users who administer nothing | Accepting the key also moves the default and the chats. The notice states the consequence in place of a dialog. Without an administered chat, only **Network** shows it | |
