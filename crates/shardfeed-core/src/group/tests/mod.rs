//! Tests of the roster under concurrent operations.

mod conflicts;
mod final_suspensions;
mod properties;
mod suspensions;
mod upgrade;
mod vectors;

use rand::SeedableRng;

use super::*;
use crate::crypto::compute_hash;
use crate::log::{EntryKind, PayloadHeader};
use crate::tree::{DeviceKeys, RootOperation, RootState, UserKeys};
use crate::{DeviceId, GroupId, Hash, LogId, Secret, SeededRng, UserId};

const FOUNDER: u8 = 0;

fn get_user_id(user: u8) -> UserId {
    UserId([user; 32])
}

/// The operations that one side of a partition holds. Each user has one device.
#[derive(Debug, Clone, Default)]
struct View {
    operations: Vec<VerifiedOperation>,
    /// The version of the operations that it appends, unless that is the present one.
    version: Option<u8>,
}

impl View {
    /// Creates a group of the users `0..user_count` in which `admins` are appointed in order.
    fn create_group(user_count: u8, admins: &[u8]) -> Self {
        let mut view = Self::default();
        view.start_epoch(FOUNDER);
        for user in 1..user_count {
            view.add_user(FOUNDER, user);
        }
        for admin in admins {
            view.appoint_admin(FOUNDER, *admin);
        }
        view
    }

    fn compute_roster(&self) -> Roster {
        self.compute_roster_with(OperationGraph::default())
    }

    fn compute_roster_with(&self, mut graph: OperationGraph) -> Roster {
        let descriptor = GroupDescriptor::new(
            Secret::from_bytes([0; 32]),
            get_user_id(FOUNDER),
            GroupKind::MembersInvite,
            String::new(),
        );
        for operation in &self.operations {
            graph.insert(operation.clone());
        }
        Roster::compute(&descriptor, &graph)
    }

    fn list_users(&self, minimum_role: Role) -> Vec<u8> {
        let roster = self.compute_roster();
        let members = roster
            .iter_members()
            .filter(|(_, role)| *role >= minimum_role);
        members
            .map(|(membership, _)| membership.user_id.0[0])
            .collect()
    }

    fn get_author(&self, user: u8) -> Author {
        let membership = match self.compute_roster().get_user_standing(&get_user_id(user)) {
            Standing::Active(membership, _) | Standing::Removed(membership) => membership,
            _ => get_user_id(user).into(),
        };
        Author {
            membership,
            device_id: DeviceId([user; 32]),
        }
    }

    fn append_change(&mut self, author: Author, change: Change) {
        let log_id = LogId(compute_hash("log", &[format!("{author:?}").as_bytes()]).0);
        let sequence = self
            .operations
            .iter()
            .filter(|operation| operation.source.log_id == log_id)
            .count() as u64
            + 1;
        let id = compute_hash("entry", &[&log_id.0, &sequence.to_le_bytes()]);
        self.operations.push(VerifiedOperation {
            source: OperationSource {
                id,
                author,
                log_id,
                sequence,
                is_on_branch: false,
                header: PayloadHeader::new(EntryKind::Content, 0, self.operations.len() as u64),
            },
            predecessors: self.compute_roster().get_frontier().to_vec(),
            change,
            attestation: None,
            excluder: None,
            pending_invitees: Vec::new(),
            version: self.version.unwrap_or(operation::OPERATION_VERSION),
        });
    }

    fn add_user(&mut self, author: u8, user: u8) {
        let memberships = vec![
            self.compute_roster()
                .get_next_membership(&get_user_id(user)),
        ];
        self.append_change(
            self.get_author(author),
            Change::Add {
                memberships,
                role: Role::Member,
            },
        );
    }

    fn appoint_admin(&mut self, author: u8, user: u8) {
        self.append_change(
            self.get_author(author),
            Change::Appoint(self.get_author(user).membership),
        );
    }

    fn list_cut_offs(&self, author: Author) -> Vec<CutOff> {
        let sources = self.operations.iter().map(|operation| operation.source);
        let last = sources
            .filter(|source| source.author == author)
            .max_by_key(|source| source.sequence);
        last.iter()
            .map(|source| CutOff {
                log_id: source.log_id,
                sequence: source.sequence,
                hash: source.id,
            })
            .collect()
    }

    fn remove_user(&mut self, author: u8, user: u8) {
        let target = self.get_author(user);
        self.append_change(
            self.get_author(author),
            Change::Remove {
                membership: target.membership,
                cut_offs: self.list_cut_offs(target),
            },
        );
    }

    fn revoke_device(&mut self, author: Author, target: Author, delegation: u32) {
        let revocation = Revocation {
            user_id: target.membership.user_id,
            device_id: target.device_id,
            certifier: Certifier {
                device_id: author.device_id,
                delegation,
            },
            is_retirement: false,
            is_suspension: false,
            cut_offs: Some(self.list_cut_offs(target)),
            confirmed_devices: vec![author.device_id],
        };
        self.append_change(author, Change::RevokeDevice(revocation));
    }

    fn administer_group(&mut self, author: u8, action: AdminAction) {
        self.append_change(self.get_author(author), Change::Administer(action));
    }

    fn demote_admin(&mut self, author: u8, user: u8) {
        self.administer_group(
            author,
            AdminAction::Demote(self.get_author(user).membership),
        );
    }

    /// Lifts the suspensions beyond the cut-offs of every removal of `user`.
    fn lift_suspensions(&mut self, author: u8, user: u8) {
        let removals = self
            .operations
            .iter()
            .filter(|operation| operation.change.get_removed_user() == Some(get_user_id(user)));
        let removal_ids = removals.map(|operation| operation.source.id).collect();
        self.administer_group(author, AdminAction::LiftSuspensions(removal_ids));
    }

    fn list_suspended_users(&self) -> Vec<u8> {
        let roster = self.compute_roster();
        roster
            .iter_suspensions()
            .map(|change| change.membership.user_id.0[0])
            .collect()
    }

    fn start_epoch(&mut self, author: u8) -> EpochId {
        let epoch_id = compute_hash("epoch", &[&[author], &self.operations.len().to_le_bytes()]);
        let removal_digest = self.compute_roster().get_removal_digest();
        self.append_change(
            self.get_author(author),
            Change::StartEpoch {
                epoch_id,
                removal_digest,
            },
        );
        epoch_id
    }

    fn merge_view(&mut self, other: &Self) {
        for operation in &other.operations {
            if self
                .operations
                .iter()
                .all(|held| held.source.id != operation.source.id)
            {
                self.operations.push(operation.clone());
            }
        }
    }
}

fn get_other_device(author: Author, device: u8) -> Author {
    Author {
        device_id: DeviceId([device; 32]),
        ..author
    }
}

fn build_addition(user: u8) -> Change {
    Change::Add {
        memberships: vec![get_user_id(user).into()],
        role: Role::Member,
    }
}

/// Returns two copies of a new group.
fn create_partition(user_count: u8, admins: &[u8]) -> (View, View) {
    let view = View::create_group(user_count, admins);
    (view.clone(), view)
}
