//! Joining a group: invitations through the invitee's inbox, and requests to join.

pub(crate) mod inviting;
pub(crate) mod joining;
pub(crate) mod links;
mod repeated_offers;
mod unconfirmed_admissions;

pub(super) use self::inviting::Offer;
#[cfg(test)]
pub(super) use self::joining::MAX_UNANSWERED_INVITATIONS;
pub(super) use self::links::{LinkWatches, SentRequests};
pub use self::links::{RefusalReason, Requester};
