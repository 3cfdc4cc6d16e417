//! The operations of the simulated clients.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Error};

use super::Simulation;
use super::model::{EntryModel, Membership};

const PURPOSES: [&str; 3] = ["posts", "recipes", "weather"];

impl Simulation {
    pub(super) fn run_operation(&mut self) -> Result<()> {
        let devices: Vec<_> = self
            .model
            .list_devices()
            .into_iter()
            .filter(|(node, _)| self.network.is_running(*node))
            .collect();
        // Squaring makes a few devices far busier than the rest.
        let index = (self.rng.random::<f64>().powi(2) * devices.len() as f64) as usize;
        let (Some(&(node, user)), Some((&group_id, group))) = (
            devices.get(index),
            self.model.groups.iter().choose(&mut self.rng),
        ) else {
            return Ok(());
        };
        let admin = group
            .admin_nodes
            .choose(&mut self.rng)
            .copied()
            .filter(|admin| self.network.is_running(*admin));
        match (self.rng.random_range(0..20), admin) {
            (0, _) => self.follow_random_user(node, user),
            (1, Some(admin)) => self.invite_random_user(admin, group_id),
            (2, Some(admin)) => self.exclude_random_member(admin, group_id),
            (3..=11, _) => match self.model.get_membership(group_id, user) {
                Some(Membership::Invited) => self.join_group(node, user, group_id),
                Some(_) => self.publish_entries(node, user, Audience::Group(group_id)),
                None => Ok(()),
            },
            _ => self.publish_public_entries(node, user),
        }
    }

    pub(super) fn choose_running_node(
        &mut self,
        is_eligible: impl Fn(NodeIndex) -> bool,
    ) -> Option<NodeIndex> {
        self.model
            .nodes
            .keys()
            .copied()
            .filter(|node| self.network.is_running(*node) && is_eligible(*node))
            .choose(&mut self.rng)
    }

    /// Accepts every open invitation.
    pub(super) fn complete_joins(&mut self) -> Result<()> {
        let group_ids: Vec<_> = self.model.groups.keys().copied().collect();
        for (node, user) in self.model.list_devices() {
            for group_id in &group_ids {
                if self.model.get_membership(*group_id, user) == Some(Membership::Invited) {
                    self.join_group(node, user, *group_id)?;
                }
            }
        }
        Ok(())
    }

    /// Repeats the user's follows and joins on `node`, whose lost disk may have held their only copy.
    pub(super) fn repeat_subscriptions(&mut self, node: NodeIndex, user: UserId) -> Result<()> {
        for (followed, purposes) in self.model.users[&user].follows.clone() {
            self.network
                .call(node, |app| app.follow_user(followed, purposes.as_deref()))
                .context("cannot follow again")?;
        }
        for group in self
            .model
            .groups
            .values()
            .filter(|group| group.members.get(&user) == Some(&Membership::Joined))
        {
            self.network
                .call(node, |app| {
                    app.join_group_by_code(&group.invite_codes[&user])
                })
                .context("cannot join again")?;
        }
        Ok(())
    }

    pub(super) fn follow_random_user(&mut self, node: NodeIndex, user: UserId) -> Result<()> {
        let candidates = self.model.users.keys().filter(|other| {
            **other != user && !self.model.users[&user].follows.contains_key(other)
        });
        let Some(&followed) = candidates.choose(&mut self.rng) else {
            return Ok(());
        };
        let purposes = self.rng.random_bool(0.3).then(|| {
            PURPOSES
                .sample(&mut self.rng, 2)
                .map(ToString::to_string)
                .collect::<Vec<_>>()
        });
        self.log_step(format_args!("{node:?} follows {followed:?} {purposes:?}"));
        if self
            .try_operation(node, |app| app.follow_user(followed, purposes.as_deref()))?
            .is_some()
        {
            self.model
                .users
                .entry(user)
                .and_modify(|user| drop(user.follows.insert(followed, purposes)));
        }
        Ok(())
    }

    pub(super) fn invite_random_user(&mut self, node: NodeIndex, group_id: GroupId) -> Result<()> {
        let candidates = self
            .model
            .users
            .keys()
            .filter(|user| self.model.get_membership(group_id, **user).is_none());
        let Some(&invitee) = candidates.choose(&mut self.rng) else {
            return Ok(());
        };
        self.log_step(format_args!("{node:?} invites {invitee:?} to {group_id:?}"));
        if let Some(code) = self.try_operation(node, |app| app.invite_member(group_id, invitee))? {
            let group = self.model.groups.entry(group_id).or_default();
            group.members.insert(invitee, Membership::Invited);
            group.invite_codes.insert(invitee, code);
        }
        Ok(())
    }

    pub(super) fn publish_public_entries(&mut self, node: NodeIndex, user: UserId) -> Result<()> {
        let purpose = PURPOSES[self.rng.random_range(0..5_usize).saturating_sub(2)];
        self.publish_entries(node, user, Audience::Public(purpose.into()))
    }

    fn join_group(&mut self, node: NodeIndex, user: UserId, group_id: GroupId) -> Result<()> {
        self.log_step(format_args!("{node:?} joins {group_id:?}"));
        let code = self.model.groups[&group_id].invite_codes[&user].clone();
        if self
            .try_operation(node, |app| app.join_group_by_code(&code))?
            .is_some()
        {
            self.model
                .set_membership(group_id, user, Membership::Joined);
        }
        Ok(())
    }

    fn exclude_random_member(&mut self, node: NodeIndex, group_id: GroupId) -> Result<()> {
        let candidates = self
            .read_roster(node, group_id)?
            .into_iter()
            .flatten()
            .filter(|user| !self.model.is_admin(*user));
        let Some(excluded) = candidates.choose(&mut self.rng) else {
            return Ok(());
        };
        self.log_step(format_args!(
            "{node:?} excludes {excluded:?} from {group_id:?}"
        ));
        self.check_running_nodes()?;
        if self
            .try_operation(node, |app| app.exclude_member(group_id, excluded))?
            .is_some()
        {
            self.model
                .set_membership(group_id, excluded, Membership::Excluded);
            for (entry_id, entry) in &mut self.model.entries {
                if entry.author == excluded && entry.audience == Audience::Group(group_id) {
                    entry.is_required &= self.model.nodes[&node].shown.contains(entry_id);
                }
            }
            self.model.release_unreachable_entries();
        }
        Ok(())
    }

    fn publish_entries(
        &mut self,
        node: NodeIndex,
        author: UserId,
        audience: Audience,
    ) -> Result<()> {
        let (mut is_required, mut hidden_from) = (true, BTreeSet::new());
        if let Audience::Group(group_id) = audience {
            let Some(roster) = self.read_roster(node, group_id)? else {
                return Ok(());
            };
            is_required = self.model.get_membership(group_id, author) == Some(Membership::Joined);
            hidden_from = &self.model.nodes[&node].known_members[&group_id] - &roster;
        }
        let entry_count = if self.rng.random_bool(0.1) {
            self.rng.random_range(2..30)
        } else {
            1
        };
        let max_length = if self.rng.random_bool(0.05) {
            8000
        } else {
            200
        };
        let contents: Vec<_> = (0..entry_count).map(|index| json!({"text": "x".repeat(self.rng.random_range(0..max_length)), "index": self.model.entries.len() + index})).collect();
        let entries: Vec<_> = contents
            .iter()
            .map(|content| NewEntry::new(audience.clone(), content))
            .collect();
        let receipts = self.try_operation(node, |app| app.publish_entries(&entries))?;
        is_required &= !self.model.users[&author].may_fork;
        for (receipt, content) in receipts.into_iter().flatten().zip(contents) {
            let entry = EntryModel {
                receipt,
                node,
                author,
                audience: audience.clone(),
                content,
                is_required,
                hidden_from: hidden_from.clone(),
            };
            self.log_step(format_args!("published {entry}"));
            self.model.entries.insert(entry.receipt.entry_id, entry);
        }
        Ok(())
    }

    /// Returns the roster as `node` sees it, or `None` if it does not see itself as a member.
    pub(super) fn read_roster(
        &mut self,
        node: NodeIndex,
        group_id: GroupId,
    ) -> Result<Option<BTreeSet<UserId>>> {
        let members = self.network.call(node, |app| {
            let is_member = app
                .list_groups()?
                .iter()
                .any(|group| group.group_id == group_id && group.state == GroupState::Member);
            is_member.then(|| app.list_members(group_id)).transpose()
        })?;
        let roster: Option<BTreeSet<_>> =
            members.map(|members| members.iter().map(|member| member.user_id).collect());
        self.model
            .nodes
            .entry(node)
            .or_default()
            .known_members
            .entry(group_id)
            .or_default()
            .extend(roster.iter().flatten());
        Ok(roster)
    }

    /// Returns `None` if the node refused the operation for a reason that the situation explains.
    fn try_operation<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> shardfeed_node::Result<T>,
    ) -> Result<Option<T>> {
        match self.network.call(node, operation) {
            Ok(value) => Ok(Some(value)),
            Err(error) if matches!(error, Error::Conflict(_)) || self.is_disk_full(node) => {
                self.log_step(format_args!("{node:?} refused: {error}"));
                Ok(None)
            }
            Err(error) => Err(error).with_context(|| format!("{node:?} refused an operation")),
        }
    }
}
