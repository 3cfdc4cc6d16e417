//! The stable reasons for which an operation is refused. Applications translate them.

use serde::Serialize;

use crate::Error;

/// The class of an error, which selects the HTTP status and the exception of the bindings.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// A parameter is malformed.
    InvalidArgument,
    /// A size, count or rate is above its limit.
    LimitExceeded,
    /// The object is not on this device.
    NotFound,
    /// This user or device lacks the authority.
    Forbidden,
    /// The operation may succeed after a sync.
    Conflict,
    /// The disk is full.
    DiskFull,
    /// The node has shut down.
    Stopped,
    /// The store, a file or a socket failed.
    Internal,
}

macro_rules! define_reasons {
    ($($(#[$doc:meta])* $reason:ident: $kind:ident,)*) => {
        /// A cause of refusal that a user can meet and act on.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum Reason {
            $($(#[$doc])* $reason,)*
        }

        impl Reason {
            /// Returns the class of the errors with this reason.
            pub fn kind(self) -> ErrorKind {
                match self {
                    $(Self::$reason => ErrorKind::$kind,)*
                }
            }
        }
    };
}

define_reasons! {
    /// The text is not `HOST:PORT` or `KEY@HOST:PORT`.
    InvalidAddress: InvalidArgument,
    /// A link to a person's profile was given as a peer's address.
    ProfileLinkAsAddress: InvalidArgument,
    /// A link code or invite code is incomplete, mistyped or of another kind.
    InvalidCode: InvalidArgument,
    /// The recovery phrase does not have 12 words.
    PhraseWordCount: InvalidArgument,
    /// A word of the recovery phrase is not in the word list.
    PhraseUnknownWord: InvalidArgument,
    /// A word of the recovery phrase is incorrect or out of order.
    PhraseChecksum: InvalidArgument,
    /// The recovery phrase is valid, but belongs to another user.
    PhraseOfOtherUser: InvalidArgument,
    /// Joining another user would discard data on this device.
    DeviceInUse: Conflict,
    /// The link code or recovery phrase is of the user to whom this device is already linked.
    AlreadyLinked: Conflict,
    /// Only the primary device may do this.
    NotPrimary: Forbidden,
    /// This device has to sync with a peer first.
    NotSynced: Conflict,
    /// This device waits for confirmation on the primary device.
    DeviceSuspended: Forbidden,
    /// This device was retired or revoked.
    DeviceRemoved: Forbidden,
    /// A late deletion must be decided before leaving its group, or before keeping a late entry after it.
    LateDeletionUndecided: Conflict,
    /// A late message of a revoked device must be kept or deleted before leaving its group.
    LateMessageUndecided: Conflict,
    /// The late entry is that of a suspended device, which must be confirmed or revoked first.
    SuspensionUndecided: Conflict,
    /// No reachable peer holds the file.
    FileUnavailable: NotFound,
    /// The metadata of the photo or video cannot be removed. Ask the user before setting `keep_metadata`.
    PhotoMetadata: InvalidArgument,
    /// The operation needs a user other than this device's own.
    OwnUser: InvalidArgument,
    /// The content of an entry is above its size limit.
    ContentTooLarge: LimitExceeded,
    /// The name of a group is above its size limit.
    GroupNameTooLong: LimitExceeded,
    /// Only an admin of the group may do this.
    NotAdmin: Forbidden,
    /// The other user is a more senior admin.
    SeniorAdmin: Forbidden,
    /// The group would be left without an admin.
    LastAdmin: Conflict,
    /// The user still takes part in the conversation.
    ChatNotEnded: Conflict,
    /// Only admins may post in the group.
    OnlyAdminsPost: Forbidden,
    /// An admin hides this user's messages in the group.
    AuthorHidden: Forbidden,
    /// An admin has muted this user in the group.
    MemberMuted: Forbidden,
    /// This device knows no device of an admin, to which it could seal a report.
    NoAdminDevice: Conflict,
    /// The invitation to the group was not accepted.
    InvitationNotAccepted: Conflict,
    /// This device has not yet reached a member of the group.
    JoinPending: Conflict,
    /// This user left the group.
    LeftGroup: Forbidden,
    /// This user was excluded from the group.
    ExcludedFromGroup: Forbidden,
    /// The entry names a file that this device neither holds nor knows from a stored entry.
    UnknownFile: Conflict,
    /// The other user is blocked.
    UserBlocked: Conflict,
    /// The arrival order may have changed since the entry id in `after` was read. The error has a `resume` value.
    CursorReordered: Conflict,
    /// Only the devices of a community's own identity may do this.
    NotOffice: Forbidden,
    /// Only the office and the officers of a channel may post in it.
    NotOfficer: Forbidden,
    /// This user has not enrolled in a community.
    NotEnrolled: Conflict,
    /// This user or the code belongs to another community.
    OtherCommunity: Conflict,
    /// The office has withdrawn the card.
    CardWithdrawn: Forbidden,
    /// The relay code has been used.
    RelayCodeUsed: Conflict,
    /// The successor of a retiring relay must be another listed relay with an address.
    InvalidSuccessor: InvalidArgument,
    /// The file is not a register of members. The message names the line.
    InvalidRegister: InvalidArgument,
}

impl Reason {
    /// Creates an error with this reason and the English explanation `message`.
    pub fn to_error(self, message: impl ToString) -> Error {
        Error::Refused(self, message.to_string())
    }
}
