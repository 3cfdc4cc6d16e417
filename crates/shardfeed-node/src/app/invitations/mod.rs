//! Joining a group: invitations through the invitee's inbox, and requests to join.

pub(crate) mod invite_urls;
pub(crate) mod inviting;
pub(crate) mod joining;
mod repetitions;
mod unconfirmed_admissions;

pub(super) use self::invite_urls::{InviteUrlWatches, SentRequests};
pub use self::invite_urls::{RefusalReason, Requester};
pub(super) use self::inviting::PendingInvitation;
#[cfg(test)]
pub(super) use self::joining::MAX_UNANSWERED_INVITATIONS;
