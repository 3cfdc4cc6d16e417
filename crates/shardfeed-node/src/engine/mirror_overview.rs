//! The state of the mirrors of a user's chats, and the relays that could replace them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use utoipa::ToSchema;

use super::Engine;
use super::known_relays::KnownRelay;
use crate::Result;

/// With two mirrors, a chat stays available while one relay is down or out of reach.
const SUGGESTED_MIRROR_COUNT: usize = 2;
/// A mirror's silence counts once this device has had a link to a relay for this long.
const MIN_LINK_AGE: Duration = Duration::from_secs(10);

/// Whether a mirror can be reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MirrorHealth {
    /// It is connected to this device, or answered the last request.
    Available,
    /// This device has asked it, and waits up to 10 s for the answer.
    Checking,
    /// This device has no working link to a relay.
    Unknown,
    /// It does not answer, although this device has a relay.
    Unreachable,
    /// A relay with another identity has its address. The user or a sibling accepted that relay's key.
    Replaced,
}

/// A relay that the user chose, or a sibling of one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelayView {
    /// The id by which a group names it as a mirror.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// Its `HOST:PORT`.
    pub address: String,
}

/// A mirror in the user's default or chats.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorView {
    /// The mirror.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// Its last `HOST:PORT`, if it is or was one of this device's relays or their siblings.
    pub address: Option<String>,
    /// Whether it can be reached.
    pub health: MirrorHealth,
    /// Whether new chats get it.
    pub is_default: bool,
    /// The number of the user's chats that name it.
    pub group_count: usize,
    /// The part of `group_count` that the user administers, and in which the user can replace it.
    pub administered_count: usize,
    /// For a mirror that is replaced or unreachable, a relay to use instead.
    pub replacement: Option<RelayView>,
    /// For an unreachable mirror, a relay that is already a mirror wherever the user could replace this
    /// one. It is never the `replacement`: replacing this mirror by it only removes this mirror.
    pub other_mirror: Option<RelayView>,
}

/// The mirrors that a user has, and those that the user could have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorOverview {
    /// The mirrors in the default and in the user's chats, ordered by `user_id`.
    pub mirrors: Vec<MirrorView>,
    /// The default to offer: the user's relay, and a second relay or a sibling if there is one.
    pub suggested: Vec<RelayView>,
    /// The chats that the user administers and that have no mirror.
    #[schema(value_type = Vec<String>)]
    pub unmirrored_group_ids: Vec<GroupId>,
}

impl Engine {
    /// Describes the user's mirrors, and asks those that are not neighbours whether they are up.
    pub fn get_mirror_overview(&mut self) -> Result<MirrorOverview> {
        let relays = self.load_known_relays()?;
        let neighbours = self.list_connected_relays();
        let is_online = neighbours.iter().any(|(_, age)| *age >= MIN_LINK_AGE);
        let is_neighbour = |user_id| neighbours.iter().any(|(id, _)| *id == user_id);
        let describe_relay = |relay: &KnownRelay| RelayView {
            user_id: relay.user_id,
            address: relay.address.to_string(),
        };
        let mut mirrors = Vec::new();
        let usages = self.call(|app| app.list_mirror_usage())?;
        for (&user_id, usage) in &usages {
            let successor = relays.find_successor(user_id);
            let health = if is_neighbour(user_id) {
                MirrorHealth::Available
            } else if successor.is_some() {
                MirrorHealth::Replaced
            } else if neighbours.is_empty() {
                MirrorHealth::Unknown
            } else {
                match self.call(|app| usage.probe_reachability(app, user_id))? {
                    Some(true) => MirrorHealth::Available,
                    Some(false) if is_online => MirrorHealth::Unreachable,
                    _ => MirrorHealth::Checking,
                }
            };
            mirrors.push(MirrorView {
                user_id,
                address: relays
                    .find_relay(user_id)
                    .map(|relay| relay.address.to_string()),
                health,
                is_default: usage.is_default,
                group_count: usage.group_count,
                administered_count: usage.administered_ids.len(),
                replacement: successor
                    .filter(|_| health == MirrorHealth::Replaced)
                    .map(describe_relay),
                other_mirror: None,
            });
        }
        let find_mirror = |user_id| mirrors.iter().find(|mirror| mirror.user_id == user_id);
        let mut candidates = Vec::from_iter(relays.current.iter().map(describe_relay));
        candidates.retain(|relay| {
            let peer = self.peers.get(&*relay.address);
            let has_failed = peer.is_some_and(|peer| peer.is_failing);
            let has_other_key = peer.is_some_and(|peer| peer.has_key_changed());
            let is_unreachable = find_mirror(relay.user_id)
                .is_some_and(|mirror| mirror.health == MirrorHealth::Unreachable);
            is_neighbour(relay.user_id)
                || !has_other_key && (neighbours.is_empty() || !(has_failed || is_unreachable))
        });
        for (mirror, usage) in mirrors.iter_mut().zip(usages.values()) {
            if mirror.health == MirrorHealth::Unreachable {
                mirror.replacement = candidates
                    .iter()
                    .filter_map(|relay| Some((usage.count_overlaps(relay.user_id)?, relay)))
                    .min_by_key(|(overlap_count, _)| *overlap_count)
                    .map(|(_, relay)| relay.clone());
                mirror.other_mirror = candidates
                    .iter()
                    .find(|relay| usage.count_overlaps(relay.user_id).is_none())
                    .cloned();
            }
        }
        candidates.truncate(SUGGESTED_MIRROR_COUNT);
        Ok(MirrorOverview {
            mirrors,
            suggested: candidates,
            unmirrored_group_ids: self.call(|app| app.list_unmirrored_groups())?,
        })
    }

    /// Lists the user ids of the trusted relays that answer, with the age of each link.
    fn list_connected_relays(&self) -> Vec<(UserId, Duration)> {
        let connections = self.connections.by_link.iter();
        let relays = connections.filter_map(|(link, connection)| {
            let user_id = connection.relay_info.as_ref()?.user_id;
            let (peer, established_at) = connection.established.as_ref()?;
            (peer.kind.is_trusted() && !self.links.get_link(*link)?.is_stalled())
                .then(|| (user_id, self.app.now - *established_at))
        });
        relays.collect()
    }
}
