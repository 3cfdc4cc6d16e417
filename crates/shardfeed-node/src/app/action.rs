//! What the application asks of the network, and what the network reports back.

use shardfeed_core::{GroupId, Hash, Secret, Subscription, Topic, UserId};
use shardfeed_sync::{CircuitId, Role};

use crate::Event;
use crate::engine::PeerCode;
use crate::engine::community::CommunityAction;

/// A private channel that carries an application protocol. Two holders of its key whose digests
/// differ are connected by a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Service {
    /// A group's control channel.
    GroupControl(GroupId),
    /// The linking of a new device, identified by the hash of the link code.
    Pairing(Hash),
    /// The requests to the mirror with this user id.
    Mirror(UserId),
}

/// A request to the engine. Actions take effect in order, after the next commit.
#[derive(Debug)]
pub(crate) enum Action {
    /// Adds or replaces the subscription to a topic. A private topic needs its sync `key`.
    Subscribe {
        subscription: Subscription,
        key: Option<Secret>,
    },
    Unsubscribe(Topic),
    /// Unsubscribes from a private topic until its next key, and keeps its checkpoints and unconfirmed writes.
    PauseSubscription(Topic),
    /// Requests again the data that the storage policy refused.
    RetryRefused,
    /// Asks the neighbours for a receipt, and then a remote subscriber.
    RequestReceipt(Topic),
    /// Tells the neighbours that the topic is refused, before they offer more of it.
    AnnounceRefusal(Topic),
    /// Adds a service or updates its digest.
    SetService {
        service: Service,
        key: Secret,
        digest: Hash,
    },
    RemoveService(Service),
    /// Opens a circuit of [`Service::Mirror`], which lasts until that service is removed.
    ConnectMirror {
        mirror_id: UserId,
        key: Secret,
        is_retry: bool,
    },
    /// Sends the start ids of mirrors to all connected relays, or to all devices.
    SendStartHints {
        is_for_relay: bool,
    },
    /// Sends the pending keyring queries to the connected relays that the user chose.
    SendKeyringQueries,
    /// Saves and dials a relay of the user's community, unless the user has chosen its address already.
    AddRelay(PeerCode),
    Community(CommunityAction),
    /// Gives a subscribed topic interactive priority until its first sync completes.
    PrioritizeTopic(Topic),
    /// Gives a service interactive priority until its first circuit closes.
    PrioritizeService(Service),
    /// Sends one message of at most `MAX_MESSAGE_BYTES`. [`CircuitInput::Writable`] follows.
    SendCircuit {
        circuit: CircuitId,
        message: Vec<u8>,
    },
    /// Closes a circuit after its queued messages. If `failed`, the next partner is another one.
    CloseCircuit {
        circuit: CircuitId,
        failed: bool,
    },
    Emit(Event),
}

/// Something happened on a service's circuit.
#[derive(Debug)]
pub(crate) enum CircuitInput {
    Opened {
        role: Role,
        handshake_hash: Hash,
    },
    Message(Vec<u8>),
    /// The circuit has room for another message.
    Writable,
    /// The last input of every circuit, whichever side closed it.
    Closed,
}

/// The application's timers. Setting a timer replaces its previous deadline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Identity,
    MirrorRequests,
    MirrorHosting,
    MirrorExpiry,
    MirrorJoins,
    StartHints,
    Feed,
    Storage,
    Groups,
    SecretRequests,
    Witnesses,
    Social,
    Alerts,
    PushRegistration,
    Enrolment,
    CardChecks,
    MirrorMoves,
    FollowedUsers,
    KeyUploads,
}
