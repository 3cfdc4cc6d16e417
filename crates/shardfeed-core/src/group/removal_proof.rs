//! The evidence that a removed member gets instead of the membership logs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    Attestation, Author, Change, CutOff, Membership, OperationGraph, Role, Roster, Statement,
    VerifiedOperation,
};
use crate::GroupId;

/// The most appointments, departures and demotions that a removal proof carries, each.
const MAX_APPOINTMENT_CHAIN: usize = 64;
const MAX_PROOF_CUT_OFFS: usize = 64;

/// A signed removal, with the appointments that made its signer an admin.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemovalProof {
    /// Starts with the appointment of the removal's signer and leads toward the founder.
    appointments: Vec<Attestation>,
    /// The departures through which the last of those appointers may have succeeded as an admin.
    departures: Vec<Attestation>,
    /// The demotions of the removed member, and those through which that appointer may have succeeded.
    demotions: Vec<Attestation>,
    removal: Attestation,
    /// Unsigned. For a leaver, the cut-offs of its membership logs in the departure. For an excluded
    /// member, those of its message logs in the exclusion.
    cut_offs: Vec<CutOff>,
}

/// Returns the attestation of the first valid operation with `statement`.
fn find_statement(
    roster: &Roster,
    graph: &OperationGraph,
    statement: Statement,
) -> Option<Attestation> {
    let mut attestations = roster
        .iter_valid_operations(graph)
        .filter_map(|operation| operation.attestation.as_deref());
    attestations
        .find(|attestation| attestation.statement == statement)
        .cloned()
}

/// Returns the appointment of `admin`. The author of a suspension may have only a void one.
fn find_appointment(
    roster: &Roster,
    graph: &OperationGraph,
    admin: Membership,
) -> Option<Attestation> {
    let statement = Statement::Appointed(admin);
    find_statement(roster, graph, statement).or_else(|| {
        let mut attestations = graph
            .iter()
            .filter_map(|operation| operation.attestation.as_deref());
        attestations
            .find(|attestation| attestation.statement == statement && !roster.was_admin(&admin))
            .cloned()
    })
}

fn contains_attestation(graph: &OperationGraph, attestation: &Attestation) -> bool {
    graph
        .iter()
        .any(|operation| operation.attestation.as_deref() == Some(attestation))
}

/// Whether `graph` lacks a predecessor of an appointment of `admin`, which may appoint a senior one.
fn may_lack_senior_admin(graph: &OperationGraph, admin: Membership) -> bool {
    graph.iter().any(|operation| {
        matches!(operation.change, Change::Appoint(appointee) if appointee == admin)
            && (operation.predecessors.iter()).any(|id| graph.get(id).is_none())
    })
}

impl RemovalProof {
    /// Builds the removal proof for `membership`, if a valid operation removed it.
    pub fn build(roster: &Roster, graph: &OperationGraph, membership: Membership) -> Option<Self> {
        let removal = find_statement(roster, graph, Statement::Removed(membership))?;
        Some(Self::from_removal(roster, graph, membership, removal))
    }

    /// Like [`Self::build`], but only from an operation that passes `is_eligible`.
    pub fn build_filtered(
        roster: &Roster,
        graph: &OperationGraph,
        membership: Membership,
        is_eligible: impl Fn(&VerifiedOperation) -> bool,
    ) -> Option<Self> {
        let removal = roster.iter_valid_operations(graph).find_map(|operation| {
            let attestation = operation.attestation.as_deref()?;
            (attestation.statement == Statement::Removed(membership) && is_eligible(operation))
                .then_some(attestation)
        })?;
        Some(Self::from_removal(
            roster,
            graph,
            membership,
            removal.clone(),
        ))
    }

    /// Builds the removal proof around `removal`, which ends `membership`.
    pub fn from_removal(
        roster: &Roster,
        graph: &OperationGraph,
        membership: Membership,
        removal: Attestation,
    ) -> Self {
        let mut signer = removal.get_signer();
        let mut appointments = Vec::new();
        while appointments.len() < MAX_APPOINTMENT_CHAIN
            && let Some(appointment) = find_appointment(roster, graph, signer)
        {
            if appointments.contains(&appointment) {
                break;
            }
            signer = appointment.get_signer();
            appointments.push(appointment);
        }
        let is_successor = signer != membership && !roster.is_first_admin(&signer);
        let mut departures = Vec::from_iter(
            roster
                .iter_valid_operations(graph)
                .filter(|operation| is_successor && operation.is_departure())
                // The successor may have left since.
                .filter(|departure| departure.source.author.membership != signer),
        );
        departures
            .sort_by_key(|departure| roster.get_precedence(&departure.source.author.membership));
        let departures = departures
            .iter()
            .filter_map(|departure| departure.attestation.as_deref().cloned());
        let attestations = roster
            .iter_valid_operations(graph)
            .rev()
            .filter_map(|operation| operation.attestation.as_deref());
        let demotions = attestations.filter(|attestation| match attestation.statement {
            Statement::Demoted(admin) => admin == membership || is_successor,
            _ => false,
        });
        Self {
            appointments,
            demotions: demotions.take(MAX_APPOINTMENT_CHAIN).cloned().collect(),
            departures: departures.take(MAX_APPOINTMENT_CHAIN).collect(),
            removal,
            cut_offs: Vec::new(),
        }
    }

    /// Adds the cut-offs with which the leaver can repeat its departure in `graph` without voiding anything.
    pub fn with_departure_cut_offs(mut self, graph: &OperationGraph) -> Self {
        let mut departures = graph.iter().filter(|operation| operation.is_departure());
        if let Some(departure) =
            departures.find(|operation| operation.attestation.as_deref() == Some(&self.removal))
            && let Change::Remove { cut_offs, .. } = &departure.change
        {
            let log_ids = graph.collect_log_ids();
            let cut_offs = cut_offs
                .iter()
                .filter(|cut_off| log_ids.contains(&cut_off.log_id));
            self.cut_offs = cut_offs.take(MAX_PROOF_CUT_OFFS).copied().collect();
        }
        self
    }

    /// Adds the cut-offs of message logs in a valid exclusion of `membership`, unless the removal proof
    /// is a departure.
    pub fn with_exclusion_cut_offs(
        mut self,
        roster: &Roster,
        graph: &OperationGraph,
        membership: Membership,
    ) -> Self {
        let mut removals = roster
            .iter_valid_operations(graph)
            .filter(|operation| !operation.is_departure());
        let cut_offs = removals.find_map(|operation| match &operation.change {
            Change::Remove {
                membership: removed,
                cut_offs,
            } if *removed == membership => Some(cut_offs),
            _ => None,
        });
        if let Some(cut_offs) = cut_offs.filter(|_| self.removal.get_signer() != membership) {
            let log_ids = graph.collect_log_ids();
            let cut_offs = (cut_offs.iter()).filter(|cut_off| !log_ids.contains(&cut_off.log_id));
            self.cut_offs = cut_offs.take(MAX_PROOF_CUT_OFFS).copied().collect();
        }
        self
    }

    /// Iterates over what [`Self::with_departure_cut_offs`] or [`Self::with_exclusion_cut_offs`] added.
    pub fn iter_cut_offs(&self) -> impl Iterator<Item = CutOff> {
        self.cut_offs.iter().take(MAX_PROOF_CUT_OFFS).copied()
    }

    /// Whether the appointments may end before they reach an admin that the recipient knows.
    pub fn is_truncated(&self) -> bool {
        self.appointments.len() >= MAX_APPOINTMENT_CHAIN
    }

    /// Returns the attestation of the removal, without verifying it.
    pub fn get_removal(&self) -> &Attestation {
        &self.removal
    }

    /// Lists the devices on whose word the removal rests: its signer and, unless `roster` knows that one
    /// as an admin, the signers of the appointments.
    pub fn list_vouchers(&self, group_id: &GroupId, roster: &Roster) -> Vec<Author> {
        let appointment_count = match roster.was_admin(&self.removal.get_signer()) {
            true => 0,
            false => MAX_APPOINTMENT_CHAIN,
        };
        // An appointment that the roster holds is valid, whatever has become of its signer.
        let appointments = (self.appointments.iter().take(appointment_count)).filter(|appointment| {
            !matches!(appointment.statement, Statement::Appointed(admin) if roster.was_admin(&admin))
        });
        (appointments.chain([&self.removal]))
            .filter_map(|attestation| attestation.verify_signer(group_id).ok())
            .collect()
    }

    /// Collects the admins of `roster` whose demotion the removal proof proves. A demotion in `graph` is
    /// skipped, because `roster` reflects it and any later appointment.
    fn collect_demoted(
        &self,
        group_id: &GroupId,
        roster: &Roster,
        graph: &OperationGraph,
    ) -> BTreeSet<Membership> {
        let demoted = self.demotions.iter().filter_map(|demotion| {
            let Statement::Demoted(admin) = demotion.statement else {
                return None;
            };
            let signer = demotion.verify_signer(group_id).ok()?;
            let has_authority =
                signer.membership == admin || roster.could_exclude(&signer.membership, &admin);
            (has_authority
                && !roster.would_overrule(graph, &signer, &admin)
                && !contains_attestation(graph, demotion))
            .then_some(admin)
        });
        demoted.collect()
    }

    /// Lists the members of `roster` that the removal proof does not show to have left.
    fn list_remaining_members(
        &self,
        group_id: &GroupId,
        roster: &Roster,
    ) -> Vec<(Membership, Role)> {
        let departed: BTreeSet<_> = self
            .departures
            .iter()
            .filter_map(|departure| {
                let signer = departure.verify_signer(group_id).ok()?.membership;
                (departure.statement == Statement::Removed(signer)).then_some(signer)
            })
            .collect();
        let members = roster
            .iter_members()
            .filter(|(membership, role)| *role >= Role::Member && !departed.contains(membership));
        members.collect()
    }

    /// Whether a device of `membership`, with or without authority, signed its removal.
    pub fn is_departure(&self, group_id: &GroupId, membership: Membership) -> bool {
        self.removal.statement == Statement::Removed(membership)
            && self
                .removal
                .verify_signer(group_id)
                .is_ok_and(|signer| signer.membership == membership)
    }

    /// Whether the removal proof is a departure of `membership` that `graph` lacks, by a device that
    /// `roster` does not bar.
    pub fn is_unrecorded_departure(
        &self,
        group_id: &GroupId,
        roster: &Roster,
        graph: &OperationGraph,
        membership: Membership,
    ) -> bool {
        self.is_departure(group_id, membership)
            && !self.removal.is_signer_barred(roster)
            && !self.is_recorded(graph)
    }

    /// Whether the removal proof claims the removal of `membership`. It checks no signature.
    pub fn names_membership(&self, membership: Membership) -> bool {
        self.removal.statement == Statement::Removed(membership)
    }

    /// Whether `graph` holds the operation that this removal proof was built from.
    pub fn is_recorded(&self, graph: &OperationGraph) -> bool {
        contains_attestation(graph, &self.removal)
    }

    /// Returns who removed `membership`, if the removal proof is convincing given the recipient's own,
    /// possibly stale, `roster`.
    pub fn verify_remover(
        &self,
        group_id: &GroupId,
        roster: &Roster,
        graph: &OperationGraph,
        membership: Membership,
    ) -> Option<Author> {
        if self.removal.statement != Statement::Removed(membership)
            || [&self.appointments, &self.departures, &self.demotions]
                .iter()
                .any(|list| list.len() > MAX_APPOINTMENT_CHAIN)
        {
            return None;
        }
        let demoted = self.collect_demoted(group_id, roster, graph);
        let members = self.list_remaining_members(group_id, roster);
        let successor = members
            .iter()
            .map(|(member, _)| *member)
            .min_by_key(|member| (demoted.contains(member), roster.get_precedence(member)));
        let lacks_joined_admin = members.iter().all(|(member, role)| {
            *role != Role::Admin || demoted.contains(member) || roster.was_pending_invitee(member)
        });
        let mut appointed = BTreeSet::from_iter(successor);
        let is_admin = |signer: &Author, appointed: &BTreeSet<Membership>| {
            roster.was_admin(&signer.membership) || appointed.contains(&signer.membership)
        };
        let may_be_junior = may_lack_senior_admin(graph, membership);
        let lacks_seniority = |signer: &Author| {
            demoted.contains(&membership) || may_be_junior && !roster.was_admin(&signer.membership)
        };
        // An exclusion by a removed party is a suspension, but it cannot end its own membership.
        let verify_signer = |attestation: &Attestation| {
            attestation.verify_signer(group_id).ok().filter(|signer| {
                if signer.membership == membership {
                    !roster.is_removed(&signer.membership)
                        && (!attestation.is_signer_barred(roster) || roster.is_only_retired(signer))
                } else if lacks_seniority(signer) {
                    // The recipient's concurrent removal of the signer is void.
                    !roster.is_lifted_by_other(graph, signer, &membership)
                } else {
                    !roster.would_overrule(graph, signer, &membership)
                }
            })
        };
        for appointment in self.appointments.iter().rev() {
            if let Statement::Appointed(admin) = appointment.statement
                && verify_signer(appointment).is_some_and(|signer| {
                    is_admin(&signer, &appointed)
                        || lacks_joined_admin
                            && signer.membership == admin
                            && roster.may_hold_keys(&signer)
                })
            {
                appointed.insert(admin);
            }
        }
        let signer = verify_signer(&self.removal)?;
        let is_senior_admin =
            roster.get_role(&membership) == Some(Role::Admin) && !lacks_seniority(&signer);
        let has_authority = if is_senior_admin {
            roster.could_exclude(&signer.membership, &membership)
        } else {
            is_admin(&signer, &appointed)
        };
        (signer.membership == membership || has_authority && !roster.is_protected(&membership))
            .then_some(signer)
    }
}
