/** English messages. */
export default {
  about: "About you",
  accept: "Accept",
  acceptKey: "Accept the new key",
  accountMissing: "No account was found for this recovery phrase.",
  accountMissingHint:
    "No relay or device in reach has an account with this recovery phrase. Add the relay that you used before, or enter another phrase. To start afresh with this phrase, set your name under Settings.",
  addMirror: "Add a mirror",
  addPeer: "Add a relay or device",
  addPoster: "Allow to write",
  addPosterHint:
    "{user} can write even while only admins may, and gets no other right. Use this for an announcement bot.",
  addingFiles: "Adding files",
  addressHint:
    "Another device connects to this one by scanning or pasting this address under “Add a relay or device”.",
  addThisRelay: "Add this relay",
  admit: "Admit",
  admitAll: "Admit all ({count})",
  admitAllHint: "The {count} people listed here join the group and can read its earlier messages.",
  admitUnconfirmed: "Admit all who were invited ({count})",
  admitUnconfirmedHint:
    "These {count} people were invited by someone who has left or was removed. They join the group and can read its earlier messages. People whom you have blocked are not admitted.",
  alertAllow: "Allow notifications",
  alertCount: "[{count} unread]",
  alertHidePreviews: "Hide names and messages in notifications",
  alertInvitation: "New invitation",
  alertMention: "[Mentioned you]",
  alertMessage: "New message",
  alertOfferDismiss: "No notifications",
  alertPermission_denied:
    "This browser blocks the app's notifications. You can allow them in its site settings.",
  alertPermission_granted: "Notifications appear while the app is open in the background.",
  alertPermission_unsupported:
    "This browser shows no notifications here. On an iPhone, add the app to the home screen first.",
  alertSilent: "Play no sound",
  alerts: "Alerts",
  allowPosting: "Let everyone write",
  allowPostingHint: "Every member can write in this group again.",
  announcement: "Announcement",
  announcementConfirmed: "You have confirmed this",
  appointAdmin: "Make admin",
  appointAdminHint: "{user} will be able to invite, remove and hide, and to make others admins.",
  archiveChat: "Archive",
  archiveLink: "Archive ({count})",
  archivedChats: "Archive",
  attachFile: "Add a picture or file",
  awaitsConfirmation:
    "The person who invited you was removed. An admin has to confirm that you may stay.",
  back: "Back",
  backupReminder:
    "Write down your recovery phrase. Without it, losing this device means losing your account.",
  block: "Block",
  blockHint:
    "You stop following them, and will no longer see their posts, replies, messages or invitations. They are not told.",
  blockedUsers: "Blocked people",
  blockStrangers: "Decline all and block",
  blockStrangersHint: "All invitations from strangers are declined, and their senders are blocked.",
  browserApp: "App for phones",
  browserAppHint: "Members scan this code to use Shardfeed in their phone’s browser.",
  cancel: "Cancel",
  cancelRequest: "Stop waiting",
  cancelRequestHint:
    "This removes the group from your chats. Admins may still see your request and send you an invitation, which you can decline.",
  changeSignUp: "Change",
  chatIncomplete: "Incomplete",
  chatMuted: "Muted",
  chatNotDelivered: "Deleted, but not delivered.",
  chatOptions: "Options",
  chatPinned: "Pinned",
  chats: "Chats",
  chatTools: "Mention, poll or list",
  claimPrimary: "Make this the primary device",
  claimPrimaryHint:
    "Use this if your primary device is lost. This device then links and revokes the others. Revoke the lost one afterwards.",
  close: "Close",
  collapse: "Show less",
  confirm: "Confirm",
  confirmationCount: "Confirmations: {count}",
  confirmDeviceHint:
    "The device gets full access to your account again. Compare its ID with the one shown on it under Devices.",
  confirmReading: "I have read this",
  connect: "Connect",
  connectedPeers: "Connected",
  continue: "Continue",
  copied: "Copied",
  copy: "Copy",
  create: "Create",
  currentDevice: "This device",
  decline: "Decline",
  declineHint: "To join later, you will need a new invitation.",
  declineRequestHint: "{user} will not join this group, and is told so.",
  delete: "Delete",
  deleteChat: "Delete chat",
  deleteChatHint:
    "The chat’s messages disappear from all of your devices, and this cannot be undone. Messages that the others still lack are delivered before they are erased.",
  deleteHint: "This is removed from other devices when they next sync. It cannot be undone.",
  demoteAdmin: "Remove as admin",
  demoteAdminHint: "{user} stays in the group as an ordinary member.",
  departureUnverified:
    "A device that you have removed left it, and may never have told the members.",
  deviceName: "Device name",
  deviceWarning_removed: "This device was revoked. It gets no new chat messages and cannot write.",
  deviceWarning_suspended: "This device is suspended until you confirm it on your primary device.",
  deviceWarning_unlinked:
    "This device is not linked to your account yet. What you write here does not reach others until it is.",
  device_retired: "Retired",
  device_revoked: "Revoked",
  device_suspended: "Suspended",
  devices: "Devices",
  directChatLeft: "You left this chat or declined its invitation.",
  directConversation: "Direct conversation",
  discardAccount: "Erase and continue",
  discardAccountHint:
    "This erases the account that is on this device now, with its posts, chats and files. Without its recovery phrase or another linked device, that account is lost for good.",
  discardGroup: "Erase now",
  discardGroupHint:
    "Messages and files of this group that only this device holds are lost for all members. This cannot be undone.",
  dismissMessages: "Dismiss all",
  dismissMessagesHint:
    "The waiting messages of {user} stay hidden, and admins are not asked about further ones. This cannot be undone.",
  done: "Done",
  downloading: "Downloading",
  draft: "Draft:",
  edited: "Edited",
  editMessage: "Edit",
  editProfile: "Edit profile",
  emptyArchive: "No chat is archived.",
  emptyBlocks: "You have blocked nobody.",
  emptyChats: "No chats yet. Invitations to you appear here.",
  emptyConversation: "No messages yet. Only members can read this chat.",
  emptyFollows: "You follow nobody yet. Find neighbours under People.",
  emptyMirroredGroups: "This relay mirrors no group. Groups that choose it appear here.",
  emptyNotifications: "Replies, likes and new followers appear here.",
  emptyPeers: "No relay or device is in reach. What you write is saved and sent once one is.",
  emptyPeople: "Nobody was found. Try part of the name, or scan their QR code.",
  emptyProfile: "No posts on this device.",
  emptyReplies: "No replies have reached this device.",
  emptySearch: "Nothing on this device matches.",
  emptyTimeline: "No posts yet. Write one, or follow your neighbours.",
  enlarge: "Enlarge",
  enterCode: "Enter code",
  enterNewCode: "Enter a new code",
  enterOtherPhrase: "Enter another phrase",
  entryCount: "Entries",
  errorCamera:
    "The camera is not available. Allow this page to use it in the browser’s settings, or choose a photo of the code.",
  error_profile_link_as_address:
    "This link leads to a person, not to a relay. Ask the relay's operator for its code.",
  errorPollOptions: "Enter from 2 to {count} different options, one per line.",
  errorRelayConnection:
    "Not connected. {cause} Correct the address, or choose “Not now” to keep it and continue.",
  error_already_linked:
    "This device already belongs to that account. Enter the code or phrase on the new device.",
  error_push_unavailable:
    "This browser could not reach its push service. Android browsers in mainland China never can.",
  error_suspension_undecided:
    "This comes from a suspended device. Revoke that device first, or confirm it to accept all that it did.",
  error_late_message_undecided:
    "A device that you revoked wrote messages in this chat. Keep or delete each one before you leave.",
  error_late_deletion_undecided:
    "The device deleted something before it wrote this. Decide on that deletion first.",
  errorFileChanged: "{name} was changed or deleted. Remove it here and attach it again.",
  errorFileCount: "You can attach at most {count} files.",
  errorFileSize: "{name} is larger than the limit of 1 GiB.",
  errorInvalidPairingCode:
    "This is another kind of code. Scan the one under “Connect to a nearby phone” on the other phone.",
  errorInvalidUser: "This is not a profile link. Scan the QR code or paste the whole link.",
  errorMicrophone:
    "The microphone is not available. Allow this page to use it in the browser’s settings.",
  errorMirrorChange: "Chats that could not be changed: {count}. Change their mirror under Members.",
  errorNoQrCode: "No QR code was found in this picture. Take it again, closer and in good light.",
  errorStorageLimit: "Enter a whole number of megabytes, at least {count}.",
  errorWrongWord: "That is not word {number}. Check what you wrote down.",
  error_chat_not_ended: "This chat is still in use. Leave it first, under Members.",
  error_conflict:
    "This is not possible at the moment. Wait until this device is up to date, then try again.",
  error_author_hidden:
    "An admin has hidden your messages in this group. Nobody sees them, and you cannot write until an admin shows them again.",
  error_content_too_large: "The text is too long. Split it into several parts.",
  error_cursor_reordered: "The order of this list has changed. Open it again.",
  error_device_in_use: "This device already holds an account with data.",
  error_device_removed:
    "This device was revoked and cannot write. Link it again under Settings, “Devices”.",
  error_device_suspended:
    "This device is suspended. Confirm it under Settings, “Devices” on your primary device.",
  error_disk_full: "The disk is full, so nothing can be saved. Free some space and try again.",
  error_excluded_from_group:
    "You were removed from this group, or your invitation was cancelled. Ask an admin for a new invitation.",
  error_file_unavailable:
    "No device that has this file is in reach. Try again when its sender is online.",
  error_forbidden: "You are not allowed to do this. In a group, ask an admin.",
  error_group_name_too_long: "The group name is too long. Shorten it.",
  error_internal:
    "Something went wrong on this device. Try again; if it keeps failing, restart Shardfeed.",
  error_invalid_address:
    "This is not a relay’s address. Scan its QR code, or type it like relay.example.org:7655.",
  error_invalid_argument: "The input is not valid. Check it and try again.",
  error_invalid_code:
    "The code is incomplete, mistyped or of another kind. Scan it or paste all of it.",
  error_invitation_not_accepted: "You have not accepted the invitation. Accept it under Chats.",
  error_join_pending:
    "This device has not reached a member of the group yet. Try again once you have joined.",
  error_last_admin: "The group would have no admin. Make another member an admin first.",
  error_left_group:
    "You left this group or declined its invitation. Ask an admin for a new invitation.",
  error_limit_exceeded: "This is more than Shardfeed can hold. Try something smaller or fewer.",
  error_not_admin: "Only an admin can do this. Ask one.",
  error_not_found: "This was deleted or has not reached this device. Go back and try again later.",
  error_not_primary:
    "Only your primary device can do this. If it is lost, make this the primary device under “Devices”.",
  error_not_synced:
    "This device has to sync first. Connect to your relay or another of your devices, then try again.",
  error_only_admins_post: "Only admins can write in this group.",
  error_own_user: "That is your own account. Choose someone else.",
  error_photo_metadata: "The location cannot be removed from this file.",
  error_phrase_checksum:
    "A word is wrong or in the wrong place. Compare the order with your paper copy.",
  error_phrase_of_other_user:
    "This phrase belongs to another account. Check the words and their order.",
  error_phrase_unknown_word: "One of the words is misspelt. Compare each with your paper copy.",
  error_phrase_word_count: "A recovery phrase has 12 words. Check that none is missing.",
  error_senior_admin:
    "You cannot do this to an admin who was appointed before you. Ask them or the group’s founder.",
  error_too_many_requests: "Shardfeed is busy. Try again in a moment.",
  error_unauthorized:
    "This browser is not signed in. Run “shardfeed app” and open the link that it prints.",
  error_unavailable: "Shardfeed is shutting down. Start it and try again.",
  error_unreachable: "Shardfeed is not running on this device. Start it and try again.",
  error_unknown_file:
    "A file is no longer on this device. Send the message again to store it anew.",
  error_user_blocked: "You blocked this person. Unblock them under Settings first.",
  event_appointed: "{author} made {user} an admin",
  event_declined: "{user} declined the invitation",
  event_demoted: "{user} is no longer an admin",
  event_ended: "The group had ended; earlier messages may be missing.",
  event_joined: "{user} joined",
  event_left: "{user} left",
  event_message_hidden: "{author} hid one of your messages from everyone",
  event_recalled: "{user} recalled a message",
  event_removed: "{author} removed {user}",
  event_renamed: "{author} renamed the group to “{name}”",
  event_renaming_reverted:
    "{user} revoked a device, so a new group name from that device does not apply",
  event_restriction_reverted:
    "{user} revoked a device, so that device’s change of who may write does not apply",
  everyone: "everyone",
  excerpt: "Preview: some earlier entries by this author are not on this device.",
  excludeHint:
    "{user} keeps what they have received and gets nothing more from members who have learnt of the removal. Their earlier messages stay visible.",
  existingUser: "I already have an account",
  existingUserHint:
    "Enter a code from Settings, “Devices” on your primary device. If that device is lost, enter your recovery phrase. If the account then looks empty, check the order of the words and enter them again under Settings, “Devices”.",
  existingUserSecret: "Link code or recovery phrase",
  expand: "Show all",
  exportCsv: "Export as a table (CSV)",
  exportData: "Export my data",
  exportHint:
    "Saves your posts, your chats, the files that you sent and those that this device has received as a ZIP file that any browser can read. Anyone who gets the file can read your chats.",
  fetchPosts: "Fetch their public posts",
  filterByName: "Find by name",
  findPeople: "Name, link or QR code",
  findPeopleAction: "Find people",
  foldedJoins: "{user} and {count} others joined",
  follow: "Follow",
  followed: "Following",
  following: "People you follow",
  followingCount: "Following: {count}",
  forkBranch: "Hidden from others: version {number}, {time}",
  forkDetail:
    "Two different versions of one of this person’s logs exist from entry {sequence} on. Only the earlier entries are shown. A restored backup or a copied device can cause this; the person can keep writing.",
  forkReminder: "Someone’s history exists in two conflicting versions, so some entries are hidden.",
  forkedEntry:
    "This author’s log later splits into two conflicting versions. Entries after the split are hidden.",
  forward: "Forward",
  forwarded: "Forwarded",
  forwardHint: "Everyone in {chat} gets a copy from you. It stays if the original is deleted.",
  forwardTo: "Forward to",
  groupLink: "Group link",
  groupLinkHint:
    "Anyone who scans or pastes this under Chats, “Enter code” can ask to join. The requests appear on this screen; if you are an admin, for every admin.",
  groupName: "Group name",
  group_excluded: "You were removed from this group, or your invitation was cancelled.",
  group_invited: "You are invited to this chat.",
  group_joining: "Joining. Waiting for a member or a mirror to come into reach.",
  group_left: "You left this group or declined its invitation.",
  handoverPending:
    "This device keeps the messages hidden until another member or a mirror has them all, and then erases them. If nobody is left to take them, choose Erase now.",
  hiddenAuthor: "Messages hidden for everyone",
  hideAuthor: "Hide all their messages",
  hideAuthorHint:
    "This person’s messages in this group are hidden for every member. They are told, and cannot write. An admin can show the messages again under Members.",
  hideMessage: "Hide for everyone",
  hideMessageHint:
    "This message is hidden for every member. An admin can show it again under Members.",
  hostedSize: "Takes {size}. All groups that this person asked for take {total}.",
  hostingTotals: "Groups: {count}, taking {size}. The groups of one person may take {quota}.",
  ignoreDeletionHint:
    "This stays as it is, with its replies and likes. People whose devices have already erased it do not get it back.",
  invitationMirrors:
    "Held for absent members by the relay {relays}, which sees who is in the chat but cannot read it.",
  invite: "Invite",
  inviteCode: "Invite code",
  inviteeCount: "Invited: {count}",
  inviteHint:
    "The invitation is delivered automatically. You can also hand over this code; it works only for the person invited.",
  invitedDirect: "wants to chat with you",
  invitedYou: "invited you",
  join: "Join",
  joinRefusal_declined: "Your request to join was declined.",
  joinRefusal_link_invalid: "This group link no longer works. Ask an admin for a new one.",
  joinRequests: "People who ask to join: {count}",
  joinThrough: "Join through this user",
  joinThroughHint_device_removed:
    "That device of {user} may be in someone else’s hands. It can read what you write here until its removal arrives. Continue only if no other member will come online.",
  joinThroughHint_user_removed:
    "{user} will count as a member, and can read what you write here until the removal arrives or an admin repeats it. Continue only if no other member will come online.",
  keep: "Keep",
  keepChangeHint: "This change takes effect everywhere, as if you had made it now.",
  keepDeletion: "Delete for everyone",
  keepDeletionHint: "This is deleted for everyone. That cannot be undone.",
  keepHint:
    "This entry, and the ones of the same kind that the device wrote before it, are shown to everyone.",
  keepMessageHint:
    "This message, and those that the same device wrote before it in this chat, are shown to all members.",
  keyChanged:
    "This address now has another key, so it is not trusted as your relay. Accept it only if its operator reinstalled it.",
  keyChangedMirror:
    "It then also becomes the mirror of your new chats, and of those that you administer, wherever the previous relay was.",
  keyChangedWarning: "A relay or device that you added has a new key. Review it.",
  largeFileWarning:
    "{name} is larger than the {limit} that a relay keeps. Others can fetch it only while one of your devices is online with Shardfeed open.",
  lastActive: "Last activity seen here: {time}",
  lateEntries: "Written on a revoked device",
  lateEntriesHint:
    "These had not reached you when you revoked the device. They have effect only where they had already arrived. Keep those that are your own.",
  lateKind_block: "Blocked {name}",
  lateKind_default_mirrors: "Changed which relays hold new chats",
  lateKind_deletion: "Deleted: {name}",
  lateKind_departure: "Left the chat {name}",
  lateKind_device_name: "Renamed a device: {name}",
  lateKind_follow: "Followed {name}",
  lateKind_group_name: "Renamed a chat: {name}",
  lateKind_posting_restriction: "Changed who may write in the chat {name}",
  lateKind_unblock: "Unblocked {name}",
  lateKind_unfollow: "Unfollowed {name}",
  lateMessage:
    "This may have been written after the sender left, or after they or their device was removed.",
  lateMessages: "Messages from former members",
  lateMessagesHint:
    "These arrived after their author was removed, and may have been written before or after that. No member sees them until an admin keeps them.",
  latePartnerMessages: "Messages that arrived late",
  latePartnerMessagesHint:
    "These arrived after their author left, and may come from a device that was lost or stolen. The chat shows only those that you keep.",
  lateMissingEntry: "an entry that is not on this device",
  latePost: "Written on a device that its owner has since revoked.",
  lateProfile: "Your profile, with the name “{name}”",
  later: "Not now",
  leave: "Leave",
  leaveAgain: "Leave again",
  leaveAgainHint:
    "This tells the members that you have left. If the removed device invited someone whom they have not heard of, an admin has to invite that person again.",
  leaveAndDelete: "Leave and delete",
  leaveAndDeleteHint:
    "The messages disappear from all of your devices, and this cannot be undone. They are erased once another member or a mirror has them. You need a new invitation to return.",
  leaveEndsGroupHint:
    "You are the last member, so the group ends and nobody can invite you back. You can still read its messages, but cannot write.",
  leaveHint:
    "You can still read the earlier messages, but get no new ones and cannot write. You need a new invitation to return.",
  leaveLastHint:
    "You are the last member, so the messages and files are lost for good. Nobody else can take them, so each of your devices keeps them hidden until you choose Erase now there.",
  leftNotDelivered:
    "Not delivered: no member or mirror has confirmed all of the messages yet. This device keeps trying.",
  liftSuspensions: "Undo all of that admin’s removals",
  liftSuspensionsHint:
    "Everyone whom that admin or device suspended becomes a member again, including any whose suspension arrives later.",
  likes: "Like ({count})",
  limitMegabytes: "Limit in MB",
  linkCodeUsed:
    "Another device has used this link code. Enter a new code from your primary device; what you wrote here is kept.",
  linkDevice: "Link a device",
  linkDeviceHint:
    "On the new device, choose “I already have an account” and enter this code while both are connected. The code works once and gives full access to your account, so show it to nobody else.",
  loadPicture: "Show picture ({size})",
  loadingHistory:
    "Older entries have not arrived yet. They are fetched while a device that has them is in reach.",
  manageGroup: "Manage",
  memberAndInviteeCount: "Members and invitees: {count}",
  memberCount: "Members: {count}",
  members: "Members",
  mention: "Mention",
  mentionMark: "[@ you]",
  message: "Message",
  messagesPending: "Waiting for messages",
  mirrorAddSecond: "Also use {relay}",
  mirrorAllow: "Allow",
  mirrorBenefit:
    "Otherwise a message arrives only while you and another member are online together. The chats that you start, and the settings of your devices, would be held by {relays}.",
  mirrorDecline: "Don’t allow",
  mirrorDeparted:
    "The relay {relays} declined or stopped holding this chat. Messages travel only while two members are online together.",
  mirrorDisclosure:
    "A relay cannot read messages, files or group names. It does see who is in a chat, and when and how much each person writes.",
  mirrorEnabled: "Chats that you start ask {relays} to hold them.",
  mirrorExisting: "Hold existing chats too",
  mirrorExistingHint: "These chats of yours have no mirror. Untick any that no relay should hold.",
  mirrorKeyChanged:
    "Another relay now answers at {relay}, and it does not hold your chats. If its operator replaced or reinstalled it, use the new relay for the chats that you administer ({count}).",
  mirrorMissingCount: "Chats of yours that no relay holds: {count}.",
  mirrorMove: "Move my chats",
  mirrorMoveHint:
    "Do this if {relay} will not return. {replacement} takes its place in the chats that you administer ({count}), and then sees who is in them. Members’ devices fill it with the earlier messages.",
  mirrorOffHint:
    "Chats that you start from now on get no mirror. Existing chats keep theirs; remove it under Members.",
  mirrorQuestion: "May your relay hold chats while people are away?",
  mirrorRemove: "Stop using it",
  mirrorRemoveHint:
    "Do this if {relay} will not return. The chats that you administer ({count}) keep {replacement} as their mirror. To move them to a further relay instead, add that relay first.",
  mirrorReplaced:
    "The relay at {relay} was replaced, and the new one does not hold your chats. Use it for the chats that you administer ({count}), so that absent members get messages through it again.",
  mirrorReplacedAskAdmin:
    "Another relay now answers at {relay}, and it does not hold this chat. An admin of the chat can choose a new mirror.",
  mirrorSuggestion: "Your relay, {relay}, is filled in.",
  mirrorUnreachable:
    "The mirror {relay} does not answer, so absent members get no messages through it.",
  mirrorUseNew: "Use the new relay",
  mirror_active: "Mirror: holds messages, cannot read them",
  mirror_full: "Mirror: full, holds no new messages. Ask its operator or add another",
  mirror_pending: "Mirror: does not hold the whole chat yet",
  mirror_refused: "Mirror: refused. Ask its operator or add another",
  mirror_unreachable: "Mirror: not in reach at the moment",
  mirroredGroups: "Mirrored groups",
  mirroringEnded: "No longer mirrored",
  missingChat: "This chat was deleted or is not on this device.",
  missingPost: "This post was deleted or is not on this device.",
  more: "More",
  muteChat: "Mute",
  myCode: "My QR code",
  nearbyPhone: "Nearby phone",
  network: "Network",
  newChat: "New chat",
  newGroup: "New group",
  newPoll: "Start a poll",
  newPosts: "Show new posts",
  newestPosts: "↑ Newest",
  newSignUp: "Start a sign-up list",
  nobody: "Nobody",
  noMatchingChats: "No chat matches.",
  noMessages: "No messages yet",
  notConfirmed: "Not confirmed",
  notification_follow: "started following you",
  notification_like: "liked your post",
  notification_reply: "replied to you",
  notifications: "Activity",
  openConversation: "Open chat",
  openTheirProfile: "Open their profile",
  otherLanguage: "简体中文",
  pairNearby: "Connect to a nearby phone",
  pairing_answer: "Now let the other phone scan this code.",
  pairing_connected: "Connected. The phones sync while both apps stay open.",
  pairing_connecting: "Connecting…",
  pairing_failed:
    "The phones did not connect. Both must be on the same Wi-Fi or hotspot, and some guest networks keep phones apart.",
  pairing_no_network: "Join the same Wi-Fi or hotspot as the other phone. It needs no internet.",
  pairing_offer:
    "Open this screen on both phones, on the same Wi-Fi or hotspot. One of you scans first.",
  pairing_scanning: "Point the camera at the code on the other phone.",
  pairing_starting: "Preparing the code…",
  partnerBlocked:
    "You blocked this person. Their messages are hidden, and you cannot write to them.",
  partnerInvited: "The other person has not accepted yet.",
  partnerLeft: "The other person declined or left this chat.",
  pauseSync: "Pause syncing",
  peerAddress: "Address",
  peerError_connection_lost: "The connection was lost. It is tried again by itself.",
  peerError_connection_refused:
    "The machine answers, but Shardfeed is not running at this port. Check the address or ask its operator.",
  peerError_dns_failure:
    "This name was not found. Check its spelling and your internet connection.",
  peerError_handshake_failure:
    "Something answers here, but it is not a Shardfeed relay or device. Check the port.",
  peerError_incompatible_version:
    "It runs another version of Shardfeed, or another program. Check the port, and update both sides.",
  peerError_key_mismatch:
    "Its key differs from the one in the address. Ask its operator for the current QR code.",
  peerError_own_address: "This is this device’s own address. Remove it and add your relay’s.",
  peerError_unreachable:
    "It does not answer. Check your connection; if that works, it may be switched off.",
  people: "People",
  phraseConfirmHint:
    "Check your copy. After you confirm, the phrase is erased from this device and cannot be shown again.",
  phraseErased: "The recovery phrase is not stored on this device. Keep your paper copy safe.",
  phraseHint:
    "Write these words on paper, in order. They restore your account if you lose your devices. Anyone who has them can take over your account.",
  phraseNeeded: "An earlier device left settings or chats that only your recovery phrase opens.",
  phraseWord: "Word {number}",
  phraseWritten: "I have written it down",
  pictureWaiting: "Waiting for a device that has this picture",
  pinAnnouncement: "Pin as announcement",
  pinAnnouncementHint:
    "It replaces the present announcement. Every member sees it above the chat, also those who join later.",
  pinChat: "Pin",
  pollAllowMultiple: "Allow several choices",
  pollMultiple: "Select any. Members see who voted.",
  pollOptions: "Options, one per line",
  pollQuestion: "Question",
  pollSingle: "Select one. Members see who voted.",
  post: "Post",
  primaryDevice: "Primary",
  profile: "Profile",
  profileHint: "Your profile and posts are public. Chats are private.",
  publishAgain: "Publish again",
  pushCoverage:
    "Push works for {count} of {total} unmuted chats. A chat needs a mirror that has confirmed it.",
  pushDisable: "Turn off push",
  pushEnable: "Turn on push",
  pushHint:
    "A chat's mirror can wake this device when someone else writes. The push has no name and no message. The mirror learns which chats you have muted, and your browser's maker learns when you get messages. Android browsers in mainland China get no push.",
  pushTitle: "While the app is closed",
  pushUnsupported: "This browser has no push. On an iPhone, add the app to the home screen first.",
  qrCode: "QR code",
  quote: "Quote",
  quote_deleted: "The quoted message was deleted.",
  quote_hidden: "The quoted message cannot be shown.",
  quote_missing: "The quoted message has not arrived.",
  recallHint:
    "This is removed from other devices when they next sync, also from quotes. Members may see that you recalled a message. It cannot be undone.",
  receivedSinceStart: "Received since start",
  recordVoice: "Record a voice note",
  recoveringHint:
    "Your account is restored from a relay or another of your devices. Add the relay that you used before under Settings, “Network”. If it is connected and nothing arrives, check the phrase and enter it again with “Use another account”.",
  receiptWithdrawn: "Sent, copy unconfirmed",
  recoveryPhrase: "Recovery phrase",
  refusal_author_quota:
    "Your relay refuses some of what this device sends, because a quota is used up. If your posts say “Only on this device”, ask its operator to raise it.",
  refusal_mirror_full:
    "Your relay has no room left for some of your chats. Unless another mirror holds them, their new messages reach only members who are online with you. Tell its operator.",
  refusal_not_admitted:
    "Your relay refuses some of what this device sends, because it accepts only listed accounts. If your posts say “Only on this device”, send its operator your profile link.",
  refusal_store_full:
    "Your relay is full, so new posts reach only people who are online now. Tell its operator or add another relay.",
  refusedMember_device_removed:
    "Joining. This device reached a device of {user}, but was told that it had been removed, so it waits for another member.",
  refusedMember_user_removed:
    "Joining. This device reached {user}, but was told that they had left or been removed, so it waits for another member.",
  relay: "Relay",
  relayBlockHint: "This relay deletes this person’s public data and refuses it from now on.",
  relayConnecting: "Connecting to the relay…",
  relayLimitHint:
    "At the limit, this relay deletes fetched files, then all public posts of some users. It starts with users who are not admitted or not followed.",
  relayLink: "The relay’s profile link or ID",
  relayPartitioned:
    "Neighbouring relays that this relay cannot reach: {count}. Messages from their members may be missing until they are connected again.",
  relayReminder: "You have no relay, so your posts reach only devices nearby.",
  relayShareHint: "A group admin scans or pastes this link to add this relay as a mirror.",
  relayStatus: "Relay status",
  relayStepHint:
    "A relay carries your posts and chats beyond the devices near you. Scan the QR code or enter the address that your village’s volunteer gave you.",
  relayStepJoinHint:
    "This device needs your relay to reach your account. Scan its QR code or enter its address.",
  relayStepTitle: "Connect to your relay",
  relaySuggestion:
    "Your relay is not connected. Another relay is, but posts may be missing until you add it.",
  relaySuggestionHint:
    "You have not added this relay, so it only passes posts on, and some may be missing. If you add it, its operator can see whom you follow.",
  remove: "Remove",
  removeMirrorHint:
    "{user} gets no further messages. Without a mirror, messages travel only while two members are online together.",
  removePeerHint:
    "This device stops connecting to {address}. You need its address to add it again.",
  removePoster: "Stop allowing to write",
  removePosterHint: "{user} can no longer write while only admins may.",
  removeQuote: "Remove the quote",
  rename: "Rename",
  replacedDeviceHint:
    "This was your primary device. If it is lost or stolen, revoke it: until then it can read your chats and write as you.",
  replacedDeviceKeep: "I still have it",
  replacedDeviceKeepHint:
    "The device keeps its access to your account. You can still revoke it later.",
  replacedReminder: "Your former primary device still has access. If it is lost, revoke it.",
  replies: "Replies ({count})",
  reply: "Reply",
  replyTo: "Reply to {name}",
  requestBadge: "Requests: {count}",
  requestOverdue:
    "Nobody has answered your request for three days. Ask an admin to invite you, or for a new link.",
  requestedMirror: "asks this relay to be a mirror",
  requestedToJoin: "asks to join",
  resetLinks: "Cancel all group links",
  resetLinksHint: "Nobody can ask to join with a link that any member has shared so far.",
  responses_confirmations: "Confirmed",
  responses_reactions: "Reactions",
  responses_signUps: "Sign-up list",
  responses_votes: "Votes",
  restrictPosting: "Only admins write",
  restrictPostingHint: "Other members can still read, but cannot write.",
  resumeSync: "Resume syncing",
  reviewDeletions: "Review deletions",
  reviewDeletionsHint:
    "A device that you revoked deleted messages of yours in this chat. Decide on each deletion before you leave.",
  reviewMessages: "Review messages",
  reviewDeviceHint:
    "A revoked device linked this one, so it is suspended. A thief may have added it: revoke it unless you recognise its ID.",
  reviewDeviceKeep: "This is mine",
  reviewReminder: "A revoked device left devices or posts for you to review.",
  revoke: "Revoke",
  revokeHint:
    "The device can no longer write for you, and gets no further chat messages from anyone who has learnt of this. What others have already read stays visible, and so does what is stored on the device. This cannot be undone.",
  revokeLinked: "Revoke them too",
  revokeRetired:
    "The devices that it linked and retired are revoked too. You can review what they have not delivered yet.",
  revokeSuspends: "The devices that it linked ({count}) are suspended until you confirm them.",
  role_admin: "Admin",
  role_invited: "Invited, has not joined yet",
  role_member: "Member",
  role_mirror: "Mirror: holds messages, cannot read them",
  role_poster: "Member, allowed to write",
  save: "Save",
  saveOriginal: "Save original",
  savedWithoutFile: "A file is not on this device, and no other has confirmed it",
  scanOtherPhone: "Scan their code",
  saved: "Only on this device",
  scanQrCode: "Scan a QR code",
  search: "Search",
  searchHint: "Search posts and messages",
  searchedWithoutRelay: "No relay answered, so only this device was searched.",
  secondaryHint: "Only your primary device can link and revoke devices.",
  send: "Send",
  sendMessage: "Message",
  sendOriginals: "Also send the original (large)",
  sendUnchanged: "Send unchanged",
  sendUnchangedConsequence:
    "{name} may contain the location where it was taken, and the app cannot remove it. Everyone who gets the file could see that location.",
  sentSinceStart: "Sent since start",
  settings: "Settings",
  shareHint: "Others scan or paste this link to follow or invite this account.",
  shareLink: "Share link",
  sharesGroup: "In a group with you",
  showAddress: "Show address",
  showAgain: "Show again",
  showHidden: "Show hidden messages again ({count})",
  showHiddenHint: "Every member sees these messages again.",
  showInChat: "Show in the chat",
  showMore: "Show more",
  showNewest: "↓ Newest",
  showPhrase: "Show the phrase again",
  showReactions: "Who reacted",
  showUnread: "Unread: {count}",
  signedUp: "You are on the list.",
  signUp: "Sign up",
  signUpCount: "On the list: {count}",
  signUpNote: "Note (optional)",
  signUpTitle: "Title",
  startAgain: "Start again",
  stopMirroring: "Stop mirroring",
  stopMirroringHint:
    "This relay erases the group’s messages once a member or another mirror has them. Members who are away may then miss some until another member is online.",
  storage: "Storage",
  prefetch: "Automatic downloads",
  prefetchUse: "{used} of {limit} used today",
  prefetchHint:
    "Voice notes and small previews are downloaded as they arrive, in direct chats and in groups that you have read in the last two weeks. What you open yourself is not counted.",
  prefetchLimits: "Limit downloads",
  dailyMegabytes: "MB a day",
  strangerInvitations: "Invitations from strangers ({count})",
  toConfirm: "To confirm",
  unarchiveChat: "Unarchive",
  unmuteChat: "Unmute",
  unpinAnnouncement: "Unpin",
  unpinChat: "Unpin",
  unreadOnly: "Unread",
  voterCount: "Voters: {count}",
  wifiOnly: "Only on Wi-Fi",
  networkUnknown:
    "This browser cannot tell Wi-Fi from mobile data. Enter 0 to download nothing automatically.",
  storageLimit: "Change the limit",
  storageLimitHint:
    "At the limit, downloaded files are deleted from this device, and then all posts of the people who use the most space. Chats and your own posts are kept.",
  storageRefusing:
    "This device is refusing new entries because a limit is reached. Raise the limit.",
  storageUse: "{used} used, with no limit",
  storageUseOfLimit: "{used} of {limit} used",
  stored: "Stored elsewhere",
  summaryFile: "[File]",
  summaryLike: "[Like]",
  summaryPicture: "[Picture]",
  summaryVoice: "[Voice note]",
  sync_full: "Storage full",
  sync_noAccount: "No account",
  sync_noRelay: "No relay",
  sync_notAdded: "Not added",
  sync_partitioned: "Synced nearby",
  syncEstimate: "Syncing: {percent}%, about {minutes} min",
  syncFiles: "Files to fetch: {count}",
  syncPaused: "Syncing is paused. What you write is saved and sent later.",
  syncPercent: "Syncing: {percent}%",
  syncProgress: "Syncing: {count} new",
  sync_offline: "Offline",
  sync_refused: "Refused",
  sync_removed: "Revoked",
  sync_stopped: "Not running",
  sync_suspended: "Suspended",
  sync_synced: "Up to date",
  sync_syncing: "Syncing",
  sync_unlinked: "Not linked",
  sync_unreachable: "Not connected",
  sync_waiting: "Waiting",
  thread: "Post",
  timeline: "Timeline",
  traffic: "Sent {sent}, received {received}",
  truncatedThread: "Only the first 1,000 replies are shown.",
  turnOff: "Turn off",
  unblock: "Unblock",
  unblockHint: "You will see this person’s messages, replies and invitations again.",
  undecidedNotice: "People waiting for an admin’s decision: {count}",
  undecided_suspended:
    "Removed by an admin or device that was itself removed. Gets no messages until you decide",
  undecided_unconfirmed:
    "Invited by someone who left or was removed. Gets no messages until you decide",
  undeliveredExclusion:
    "This device removed {user}, but was revoked before the group heard of that. To remove them, do it again on another device.",
  undo: "Undo",
  undoChangeHint: "All of your devices return to how it was before this change.",
  undoDeletionHint:
    "This is published again with today’s date. Its earlier replies and likes are no longer attached to it.",
  unfollow: "Unfollow",
  unfollowHint: "Their posts leave your timeline. Their replies to your posts stay.",
  unknownTime: "Unknown time",
  unlinkedHint:
    "Keep this device and your primary device connected. A link code works once and for one hour: if it was used or is older, enter a new one.",
  unlockKeyring: "Enter the recovery phrase",
  unlockKeyringHint: "This device uses the phrase once and does not store it.",
  unnamedDevice: "Unnamed device",
  unnamedGroup: "Private group",
  unnamedUser: "Unknown name",
  unplayableAudio:
    "This browser cannot play this recording. Download it and open it in another app.",
  unreadDivider: "Unread messages",
  unsupportedContent: "This app cannot display this entry.",
  unverifiedHead:
    "Unverified: this person’s list of devices may exist in two versions. This is checked when you next connect to a relay or device that has the whole list.",
  upgradeNewerHosts:
    "Addresses with a newer version of Shardfeed that recently failed to connect: {count}. Update Shardfeed here to sync with them.",
  upgradeOlderHosts:
    "Addresses with an older version of Shardfeed that recently failed to connect: {count}. Their owners must update it.",
  upgrade_browser:
    "This app is older than your relay and cannot sync with it. Close all its tabs and open it again to update it.",
  upgrade_peer:
    "A relay or device runs an older version of Shardfeed and cannot sync with this one. Its owner must update it.",
  upgrade_this_node:
    "A relay or device runs a newer version of Shardfeed. Update Shardfeed here to sync with it.",
  useOtherAccount: "Use another account",
  version: "Version",
  view: "View",
  viewParent: "Reply in a thread ›",
  voiceNote: "Voice note {duration}",
  waiting_approval:
    "You asked to join. Waiting for an admin, or the person who shared the link, to admit you.",
  waiting_change:
    "A change of yours is only on this device. It is sent when a mirror or a member is in reach.",
  waiting_delivery:
    "Your message is waiting for another member to come online. With a mirror it would arrive even while you are away.",
  waiting_history:
    "Earlier messages have not arrived yet. They come when a member or a mirror is in reach.",
  waiting_key:
    "Some messages have arrived but cannot be opened yet. Their key comes when someone who has it is online, which may be a former member.",
  waiting_mirror:
    "Your message is only on this device. It is sent when the mirror or a member is in reach.",
  welcome: "Posts and private chats that pass from device to device, with or without the internet.",
  welcomeBrowser:
    "Posts and private chats, kept on this phone. Read and write without a network; they are exchanged through your relay while this app is open.",
  withdrawSignUp: "Withdraw",
  writeMessage: "Write a message",
  writePost: "Write a post",
  writeReply: "Write a reply",
  you: "You",
  yourName: "Your name",
};
