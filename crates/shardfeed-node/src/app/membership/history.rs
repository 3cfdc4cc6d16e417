//! Reading and appending to a group's membership logs.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use shardfeed_core::group::{
    AdminAction, Attestation, Author, Change, CutOff, MAX_PREDECESSORS, Membership, Operation,
    OperationBody, OperationGraph, OperationSource, Role, Roster, Statement, VerifiedOperation,
    Visibility,
};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::replica::Replica;
use shardfeed_core::tree::LeafSpec;
use shardfeed_core::{DeviceId, GroupId, Hash, LogId, Selection, Subscription, Topic, UserId};
use shardfeed_store::{LogKind, LogRow};

use super::revocations::has_final_revocation;
use crate::Result;
use crate::app::App;
use crate::app::chat::DepartureCutOffs;

/// The most logs that one removal preserves, so that a member cannot make its own removal too
/// large for an entry.
pub(in crate::app) const MAX_CUT_OFFS: usize = 1024;

/// A removed member can sign any number of invitations. No more are taken from non-members while
/// this many await an admin.
const MAX_VOID_ADDITIONS: usize = 64;

/// The operations of a group, and the roster computed from them.
pub(in crate::app) struct MembershipHistory {
    /// The fingerprint of the membership logs that `graph` was read from.
    pub(in crate::app) fingerprint: Hash,
    pub(in crate::app) graph: OperationGraph,
    pub(in crate::app) roster: Roster,
    /// If `roster` is the fallback, the departure after which the group had no member.
    pub(in crate::app) final_departure_id: Option<Hash>,
    departure_cut_offs: OnceLock<DepartureCutOffs>,
}

impl MembershipHistory {
    pub(in crate::app) fn get_departure_cut_offs(&self) -> &DepartureCutOffs {
        (self.departure_cut_offs)
            .get_or_init(|| DepartureCutOffs::compute(&self.graph, &self.roster))
    }

    /// Returns how much of the message log `log_id` has authority. A primary that has left names no
    /// cut-offs, so those of the departure stand in for them. Those that it names in a later admission
    /// may include messages that still await a decision.
    pub(in crate::app) fn get_message_visibility(
        &self,
        author: &Author,
        log_id: &LogId,
    ) -> Visibility {
        let (roster, membership) = (&self.roster, author.membership);
        let visibility = roster.get_visibility(author, log_id);
        if !roster.is_removed(&membership)
            || roster.is_excluded(&membership)
            || !has_final_revocation(roster, author)
        {
            return visibility;
        }
        let has_named_cut_offs = roster.iter_valid_operations(&self.graph).any(|operation| {
            operation.source.author.membership == membership
                && matches!(&operation.change, Change::RevokeDevice(revocation)
                    if revocation.device_id == author.device_id && revocation.cut_offs.is_some())
        });
        if has_named_cut_offs {
            return visibility;
        }
        // Of several cut-offs the earliest applies, so that a thief's departure extends none.
        let departures = (self.iter_departures())
            .filter(|departure| departure.source.author.membership == membership);
        let cut_offs = departures.map(|departure| match &departure.change {
            Change::Remove { cut_offs, .. } => {
                cut_offs.iter().find(|cut_off| cut_off.log_id == *log_id)
            }
            _ => None,
        });
        // A revoked device's departure can name entries that no member held before the revocation.
        let witnessed = (!self.has_unrevoked_departed_member(membership))
            .then(|| self.find_witnessed_prefix(membership.user_id, log_id));
        (cut_offs.chain(witnessed)).fold(visibility, |earliest, cut_off| {
            match (earliest, cut_off) {
                (Visibility::Hidden, _) | (_, None) => Visibility::Hidden,
                (Visibility::Until(held), Some(cut_off)) if held.sequence <= cut_off.sequence => {
                    earliest
                }
                (_, Some(cut_off)) => Visibility::Until(*cut_off),
            }
        })
    }

    /// Returns the longest prefix of `log_id` that another user than `author_id` names in a witness.
    /// A decision to keep messages does not count, because it must apply no deletion.
    fn find_witnessed_prefix(&self, author_id: UserId, log_id: &LogId) -> Option<&CutOff> {
        let prefixes = (self.roster.iter_valid_operations(&self.graph))
            .filter(|operation| operation.source.author.membership.user_id != author_id)
            .flat_map(|operation| match &operation.change {
                Change::Witness(prefixes) => &prefixes[..],
                _ => &[],
            });
        (prefixes.filter(|prefix| prefix.log_id == *log_id)).max_by_key(|prefix| prefix.sequence)
    }

    /// Whether a device that is not revoked signed a valid departure of `membership`.
    fn has_unrevoked_departed_member(&self, membership: Membership) -> bool {
        let mut departed_members =
            (self.iter_departures()).map(|departure| &departure.source.author);
        departed_members.any(|departed_member| {
            departed_member.membership == membership
                && !has_final_revocation(&self.roster, departed_member)
        })
    }

    /// Whether `membership` ended by its own user's choice.
    pub(in crate::app) fn has_left(&self, membership: Membership) -> bool {
        self.find_departed_member(membership).is_some()
    }

    /// Returns the device whose valid departure ended `membership`.
    pub(in crate::app) fn find_departed_member(&self, membership: Membership) -> Option<Author> {
        let mut authors = self
            .iter_departures()
            .map(|operation| operation.source.author);
        authors.find(|author| author.membership == membership)
    }

    /// Whether any operation, valid or void, removes `removed`.
    pub(in crate::app) fn has_removal_of(&self, removed: Membership) -> bool {
        self.graph.iter().any(|operation| {
            matches!(operation.change, Change::Remove { membership, .. } if membership == removed)
        })
    }

    /// Like [`Self::has_removal_of`], without the records of an exclusion by its target.
    pub(in crate::app) fn has_original_removal_of(&self, removed: Membership) -> bool {
        self.graph.iter().any(|operation| {
            operation.excluder.is_none()
                && matches!(operation.change, Change::Remove { membership, .. } if membership == removed)
        })
    }

    /// Whether a valid operation by `remover` removes `removed`.
    pub(super) fn is_removed_by(&self, removed: Membership, remover: &Author) -> bool {
        self.roster.iter_valid_operations(&self.graph).any(|operation| {
            operation.source.author == *remover
                && matches!(operation.change, Change::Remove { membership, .. } if membership == removed)
        })
    }

    /// Whether the addition of `author` is void and awaits an admin.
    pub(in crate::app) fn is_unconfirmed(&self, author: &Author) -> bool {
        self.roster
            .iter_void_additions()
            .any(|addition| addition.membership == author.membership)
    }

    /// Whether a removal or demotion of an inviter has voided the addition of `author`. Unlike
    /// [`Self::is_unconfirmed`], it also holds after a lifting has discarded that addition.
    pub(in crate::app) fn is_addition_void(&self, author: &Author) -> bool {
        self.is_unconfirmed(author)
            || self.roster.get_role(&author.membership).is_none()
                && self.has_removed_inviter(author.membership)
    }

    /// Returns the signer of `invitation` and the role that it offers, if it names `invitee` and no
    /// operation bars the signer or ends or voids that membership. The signer may be unknown.
    pub(in crate::app) fn verify_invitation(
        &self,
        group_id: GroupId,
        invitee: &Author,
        invitation: &Attestation,
    ) -> Option<(Author, Role)> {
        let (membership, role) = invitation.statement.get_invitee()?;
        let inviter = invitation.verify_signer(&group_id).ok()?;
        (membership == invitee.membership
            && !self.roster.is_removed(&membership)
            && !self.is_addition_void(invitee)
            && !invitation.is_signer_barred(&self.roster))
        .then_some((inviter, role))
    }

    /// Whether an operation, in force or not, removes or demotes a direct or indirect inviter of
    /// `invitee`, or bars its device.
    pub(in crate::app) fn has_removed_inviter(&self, invitee: Membership) -> bool {
        let inviters = self.graph.list_inviters(invitee, |_| true);
        self.graph.iter().any(|operation| {
            inviters.iter().any(|inviter| match &operation.change {
                Change::Remove { membership, .. }
                | Change::Administer(AdminAction::Demote(membership)) => {
                    *membership == inviter.membership
                }
                Change::RevokeDevice(revocation) => revocation.device_id == inviter.device_id,
                _ => false,
            })
        })
    }

    /// Whether more invitees await an admin than in `previous`, and at most [`MAX_VOID_ADDITIONS`].
    pub(in crate::app) fn has_new_void_addition(&self, previous: &Self) -> bool {
        let count_invitees = |history: &Self| {
            let additions = history.roster.iter_void_additions();
            BTreeSet::from_iter(additions.map(|addition| addition.membership)).len()
        };
        (count_invitees(previous) + 1..=MAX_VOID_ADDITIONS).contains(&count_invitees(self))
    }

    /// Whether `previous` lacks an addition that one of `devices` has signed, and no cut-off decides on it.
    pub(in crate::app) fn has_new_addition_by(
        &self,
        previous: &Self,
        devices: &BTreeSet<(UserId, DeviceId)>,
    ) -> bool {
        self.graph.iter().any(|operation| {
            let signer = operation.get_signer();
            devices.contains(&(signer.membership.user_id, signer.device_id))
                && !operation.change.get_invitees().is_empty()
                && !self.roster.has_revocation_cut_offs(signer)
                && previous.graph.get(&operation.source.id).is_none()
        })
    }

    pub(in crate::app) fn iter_departures(&self) -> impl Iterator<Item = &VerifiedOperation> {
        self.roster
            .iter_valid_operations(&self.graph)
            .filter(|operation| operation.is_departure())
    }

    /// Whether `previous` lacks an operation of a device that was neither excluded nor revoked.
    pub(in crate::app) fn has_new_uncut_operation(&self, previous: &Self) -> bool {
        self.graph.iter().any(|VerifiedOperation { source, .. }| {
            previous.graph.get(&source.id).is_none()
                && self.roster.get_visibility(&source.author, &source.log_id) == Visibility::Visible
        })
    }

    /// Whether `previous` lacks a valid addition by a device that it and this membership history bar.
    /// Until its revocation or its user's removal has cut-offs, a stolen device can sign any.
    pub(in crate::app) fn has_new_barred_addition(&self, previous: &Self) -> bool {
        self.roster
            .iter_valid_operations(&self.graph)
            .any(|operation| {
                let signer = operation.get_signer();
                (operation.change.get_invitees().iter())
                    .any(|invitee| previous.roster.get_role(invitee).is_none())
                    && previous.roster.is_device_barred(signer)
                    && self.roster.is_device_barred(signer)
                    && !self.roster.is_only_retired(signer)
                    && !self.roster.has_revocation_cut_offs(signer)
                    && !self.roster.is_excluded(&signer.membership)
                    && !self.has_unrevoked_departed_member(signer.membership)
            })
    }

    /// Whether `previous` lacks a restriction by a device that it shows as revoked, or by a user who may
    /// have its rights only from such a device. It would stay in force.
    pub(in crate::app) fn has_new_revoked_restriction(&self, previous: &Self) -> bool {
        let is_revoked = |signer| super::is_device_revoked(&previous.roster, signer);
        let has_revoked_appointer = self.graph.iter().any(|operation| {
            matches!(
                operation.change,
                Change::Appoint(_)
                    | Change::Add {
                        role: Role::Admin,
                        ..
                    }
                    | Change::Admit {
                        role: Role::Admin,
                        ..
                    }
            ) && is_revoked(operation.get_signer())
        });
        self.graph.iter().any(|operation| {
            let signer = operation.get_signer();
            operation.is_restriction()
                && previous.graph.get(&operation.source.id).is_none()
                && (is_revoked(signer)
                    || has_revoked_appointer && !self.roster.was_admin(&signer.membership))
        })
    }

    /// Whether a member that had left in `previous` leaves again, and an operation becomes void.
    pub(in crate::app) fn has_backdated_departure(&self, previous: &Self) -> bool {
        let valid_operations = self.roster.iter_valid_operations(&self.graph);
        let valid_ids: BTreeSet<_> = valid_operations
            .map(|operation| operation.source.id)
            .collect();
        self.iter_departures().any(|operation| {
            previous.graph.get(&operation.source.id).is_none()
                && previous.has_left(operation.source.author.membership)
        }) && previous
            .roster
            .iter_valid_operations(&previous.graph)
            .any(|operation| !valid_ids.contains(&operation.source.id))
    }
}

pub(in crate::app) fn get_membership_subscription(group_id: GroupId) -> Subscription {
    Subscription {
        topic: Topic::Group(group_id),
        selection: Selection::Membership,
    }
}

impl App {
    /// Returns the membership history of the membership logs as they are stored now.
    pub(in crate::app) fn load_membership_history(
        &mut self,
        group_id: GroupId,
    ) -> Result<Arc<MembershipHistory>> {
        let fingerprint = self
            .store
            .get_fingerprint(&get_membership_subscription(group_id))?;
        let cached = self.groups.registry.get_cached_history(group_id);
        // The logs of a device that is not linked yet are in no fingerprint.
        let is_linked = self.get_local_device_state().is_some();
        if let Some(history) =
            cached.filter(|history| is_linked && history.fingerprint == fingerprint)
        {
            return Ok(history.clone());
        }
        let mut graph = OperationGraph::default();
        for log in self
            .store
            .list_logs_of_kind(&Topic::Group(group_id), LogKind::Membership)?
        {
            self.read_operations(group_id, &log, cached, &mut graph)?;
        }
        let history = Arc::new(self.build_history(group_id, fingerprint, graph)?);
        self.groups
            .registry
            .set_cached_history(group_id, Some(history.clone()));
        Ok(history)
    }

    /// Computes the roster of `graph`, or its [fallback](Roster::compute_fallback) if this user's own
    /// departure has voided every addition, or if it has accepted one of the void ones.
    fn build_history(
        &self,
        group_id: GroupId,
        fingerprint: Hash,
        graph: OperationGraph,
    ) -> Result<MembershipHistory> {
        let record = self.get_stored_group(group_id)?;
        let mut history = MembershipHistory {
            fingerprint,
            roster: Roster::compute(&record.descriptor, &graph),
            graph,
            final_departure_id: None,
            departure_cut_offs: OnceLock::new(),
        };
        let (MembershipHistory { roster, graph, .. }, own) = (&history, record.membership);
        let Some(fallback) = roster.compute_fallback(&record.descriptor, graph) else {
            return Ok(history);
        };
        let uses_fallback = if roster.get_role(&own).is_some() {
            let mut additions = roster.iter_void_additions().peekable();
            additions.peek().is_some() && additions.all(|addition| addition.author == own.user_id)
        } else {
            record.is_active()
                || self.has_joined(group_id, own)?
                || graph
                    .iter()
                    .any(|operation| operation.source.author.membership == own)
        };
        if uses_fallback {
            let departure = history
                .iter_departures()
                .max_by_key(|held| held.source.header.logical_clock);
            history.final_departure_id = departure.map(|departure| departure.source.id);
            history.roster = fallback;
        }
        Ok(history)
    }

    /// Reads the operations of this user's `device_ids`, without loading the roster.
    pub(in crate::app) fn read_device_operations(
        &self,
        group_id: GroupId,
        device_ids: &[DeviceId],
    ) -> Result<OperationGraph> {
        let (topic, mut graph) = (Topic::Group(group_id), OperationGraph::default());
        let cached = self.groups.registry.get_cached_history(group_id);
        for log in self.store.list_author_logs(&topic, &self.get_user_id())? {
            if log.kind == LogKind::Membership
                && device_ids.contains(&self.get_log_author(&log)?.device_id)
            {
                self.read_operations(group_id, &log, cached, &mut graph)?;
            }
        }
        Ok(graph)
    }

    /// Adds the operations on every branch of `log` to `graph`. Those in `cached` are not verified again.
    fn read_operations(
        &self,
        group_id: GroupId,
        log: &LogRow,
        cached: Option<&Arc<MembershipHistory>>,
        graph: &mut OperationGraph,
    ) -> Result<()> {
        let author = self.get_log_author(log)?;
        let mut entries = self.store.read_entries(log.key, 1..=log.head.sequence)?;
        if log.fork_sequence.is_some() {
            for branch in self.store.list_branches(log)? {
                entries.extend(self.store.read_entries(branch.key, 1..=u64::MAX)?);
            }
        }
        for entry in entries {
            let Ok((header, body)) = PayloadHeader::split_payload(&entry.payload) else {
                continue;
            };
            let source = OperationSource {
                header,
                id: entry.hash,
                author,
                log_id: log.head.log_id,
                sequence: entry.sequence,
                is_on_branch: entry.sequence > log.head.sequence,
            };
            if let Some(operation) = cached.and_then(|cached| cached.graph.get(&entry.hash)) {
                graph.insert(VerifiedOperation {
                    source,
                    ..operation.clone()
                });
                continue;
            }
            match VerifiedOperation::verify(&group_id, source, body) {
                Ok(operation) => graph.insert(operation),
                Err(error) => {
                    tracing::debug!(?source, %error, "ignoring a membership entry");
                    graph.insert_other_entry(&source);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn get_log_author(&self, log: &LogRow) -> Result<Author> {
        let leaf = self.store.describe_leaf(log)?;
        Ok(Author {
            membership: Membership {
                user_id: log.author,
                admission: leaf.instance,
            },
            device_id: leaf.shard.device_id,
        })
    }

    pub(in crate::app) fn get_own_author(&self, group_id: GroupId) -> Result<Author> {
        Ok(Author {
            membership: self.get_stored_group(group_id)?.membership,
            device_id: self.get_device_id(),
        })
    }

    /// Whether this user was added to the group again after `admission`.
    pub(in crate::app) fn is_former_admission(&self, group_id: GroupId, admission: u32) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(|record| admission < record.membership.admission)
    }

    /// Returns the membership history that [`Self::append_operation`] would produce, without writing
    /// anything.
    pub(in crate::app) fn preview_operation(
        &mut self,
        group_id: GroupId,
        body: OperationBody,
    ) -> Result<MembershipHistory> {
        let history = self.load_membership_history(group_id)?;
        let source = OperationSource {
            id: Hash::default(),
            author: self.get_own_author(group_id)?,
            log_id: Default::default(),
            sequence: 1,
            is_on_branch: false,
            header: PayloadHeader::new(EntryKind::Content, self.wall_clock_ms, 0),
        };
        let predecessors = history.roster.get_frontier().to_vec();
        let bytes = Operation { predecessors, body }.encode();
        let mut graph = history.graph.clone();
        if let Ok(operation) = VerifiedOperation::verify(&group_id, source, &bytes) {
            graph.insert(operation);
        }
        self.build_history(group_id, Hash::default(), graph)
    }

    /// Appends an operation that follows every held one. The caller recomputes the group afterwards.
    pub(in crate::app) fn append_operation(
        &mut self,
        group_id: GroupId,
        body: OperationBody,
    ) -> Result<()> {
        let admission = self.get_stored_group(group_id)?.membership.admission;
        self.append_admission_operation(group_id, admission, body)
    }

    /// Like [`Self::append_operation`], in this device's log of `admission`.
    pub(in crate::app) fn append_admission_operation(
        &mut self,
        group_id: GroupId,
        admission: u32,
        body: OperationBody,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let mut predecessors = history.roster.get_frontier().to_vec();
        // The user's own changes of role must not race with what it did on another device.
        if let OperationBody::Attest { attestation, .. } | OperationBody::Resign { attestation, .. } =
            &body
            && match attestation.statement {
                Statement::Removed(target) | Statement::Demoted(target) => {
                    target.user_id == self.get_user_id()
                }
                statement => matches!(statement, Statement::Appointed(_)),
            }
        {
            predecessors.extend(self.list_missing_head_ids(group_id, &history)?);
            predecessors.truncate(MAX_PREDECESSORS);
        }
        let record = self.get_stored_group(group_id)?;
        let spec = LeafSpec::for_membership(group_id, &record.descriptor.derive_announcement_key())
            .with_instance(admission);
        self.append_entries(
            &spec,
            EntryKind::Content,
            &[Operation { predecessors, body }.encode()],
        )
        .map(drop)
    }

    pub(super) fn append_statement(
        &mut self,
        group_id: GroupId,
        statement: Statement,
        cut_offs: Vec<CutOff>,
    ) -> Result<()> {
        let attestation = Box::new(self.sign_statement(group_id, statement)?);
        self.append_operation(
            group_id,
            OperationBody::Attest {
                attestation,
                cut_offs,
            },
        )
    }

    pub(in crate::app) fn sign_statement(
        &mut self,
        group_id: GroupId,
        statement: Statement,
    ) -> Result<Attestation> {
        let signer_admission = self.get_stored_group(group_id)?.membership.admission;
        let proof =
            self.prove_authority(&statement.compute_challenge(&group_id, signer_admission))?;
        Ok(Attestation {
            statement,
            signer_admission,
            proof,
        })
    }

    /// Lists the heads of the logs of `user_id` whose author `is_removed`, membership logs first.
    pub(in crate::app) fn list_cut_offs(
        &self,
        group_id: GroupId,
        user_id: UserId,
        is_removed: impl Fn(&Author) -> bool,
    ) -> Result<Vec<CutOff>> {
        let mut logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &user_id)?;
        logs.retain(|log| is_leaf(log) && log.head.sequence > 0);
        logs.sort_by_key(|log| log.kind);
        let mut cut_offs = Vec::new();
        for log in logs {
            if cut_offs.len() < MAX_CUT_OFFS && is_removed(&self.get_log_author(&log)?) {
                cut_offs.push(CutOff {
                    log_id: log.head.log_id,
                    sequence: log.head.sequence,
                    hash: log.head.hash,
                });
            }
        }
        Ok(cut_offs)
    }
}

/// Whether the row is a membership log or a message log, and not a fork marker.
pub(in crate::app) fn is_leaf(log: &LogRow) -> bool {
    matches!(log.kind, LogKind::Membership | LogKind::Group)
}
