//! Enrolments, officers and warnings, and the check that a community's members agree on them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::json;
use shardfeed_core::Hash;
use shardfeed_core::community::{COMMUNITY_PURPOSE, Record, URGENT_PURPOSE, VersionedRecord};
use shardfeed_node::App;
use shardfeed_node::app::community::{NewOfficer, NewOfficialPost, OfficialPostQuery};
use shardfeed_node::app::feed::{Audience, Entry, MAX_PAGE_LIMIT, POSTS_PURPOSE};

use super::late_data::Decision;
use super::model::{Actor, Model};
use super::script::{NodeId, UserIndex};
use super::{Simulation, require};
use crate::node_view::read_pages;

const POSTER_USE_LIMIT: u32 = 100;

/// The one community of a run.
pub(super) struct CommunityModel {
    pub(super) office: UserIndex,
    poster_code: Option<String>,
    /// The writer of each acknowledged warning.
    warnings: BTreeMap<Hash, Actor>,
    /// Who kept each late warning, or `None` once any device has deleted it.
    keepers: BTreeMap<Hash, Option<Actor>>,
}

impl CommunityModel {
    /// Notes the `decision` of `actor` on the late entry `entry_id`, if that is a warning.
    pub(super) fn record_decision(&mut self, entry_id: Hash, decision: Decision, actor: Actor) {
        if self.warnings.contains_key(&entry_id) {
            let keeper = self.keepers.entry(entry_id).or_insert(Some(actor));
            keeper.take_if(|_| decision == Decision::Delete);
        }
    }
}

impl Model {
    /// Whether `entry` is an acknowledged warning of its author, or the office's record.
    pub(super) fn is_community_entry(&self, entry: &Entry) -> bool {
        let Some(community) = &self.community else {
            return false;
        };
        let author = match entry.purpose.as_deref() {
            Some(COMMUNITY_PURPOSE) => Some(community.office),
            Some(URGENT_PURPOSE) => {
                (community.warnings.get(&entry.entry_id)).map(|actor| actor.user)
            }
            _ => None,
        };
        author.is_some_and(|user| self.users[&user].user_id == entry.author)
    }
}

fn list_warning_ids(app: &mut App) -> shardfeed_node::Result<BTreeSet<Hash>> {
    let mut entry_ids = BTreeSet::new();
    read_pages(MAX_PAGE_LIMIT, |page| {
        let list = app.list_official_posts(&OfficialPostQuery::default(), page)?;
        entry_ids.extend(list.posts.iter().map(|post| post.entry_id));
        Ok(list.next)
    })?;
    Ok(entry_ids)
}

impl Simulation<'_> {
    pub(super) fn create_community(&mut self, node: NodeId) -> Result<()> {
        if self.model.community.is_some() {
            return Ok(());
        }
        // `App::create_community` would also write a profile, and no simulated user has a name.
        let name = "community".into();
        let record = Record::Charter { name };
        let contents = [json!(VersionedRecord { version: 1, record }).to_string()];
        let audience = Audience::Public(COMMUNITY_PURPOSE.into());
        if (self.try_call(node, |app| app.publish_bytes(&audience, &contents))?).is_none() {
            return Ok(());
        }
        let poster = self.try_call(node, |app| {
            let village_id = app.add_village("village")?;
            app.issue_poster(village_id, POSTER_USE_LIMIT)
        })?;
        self.model.community = Some(CommunityModel {
            office: self.model.nodes[&node].user,
            poster_code: poster.and_then(|poster| poster.code),
            warnings: BTreeMap::new(),
            keepers: BTreeMap::new(),
        });
        Ok(())
    }

    pub(super) fn enrol_user(&mut self, node: NodeId) -> Result<()> {
        let Some(community) = &self.model.community else {
            return Ok(());
        };
        let (office, Some(code)) = (community.office, community.poster_code.clone()) else {
            return Ok(());
        };
        // An enrolment follows the office unless the device does, and the model must know each follow.
        let follows = &self.model.users[&self.model.nodes[&node].user].follows;
        let purposes = (follows.get(&office).cloned()).unwrap_or(vec![POSTS_PURPOSE.into()]);
        self.follow_user(node, office, purposes)?;
        if self.model.nodes[&node].followed_users.contains(&office) {
            self.try_call(node, |app| app.enrol(&code))?;
        }
        Ok(())
    }

    pub(super) fn set_officer(
        &mut self,
        node: NodeId,
        user: UserIndex,
        is_officer: bool,
    ) -> Result<()> {
        if let Some(user_id) = self.model.users.get(&user).map(|user| user.user_id) {
            let officer = is_officer.then(|| NewOfficer {
                name: format!("user {user}"),
                title: "head".into(),
                village_id: None,
            });
            self.try_call(node, |app| app.set_officer(user_id, officer))?;
        }
        Ok(())
    }

    pub(super) fn publish_warning(&mut self, node: NodeId) -> Result<()> {
        let post = NewOfficialPost {
            text: format!("warning at {:?}", self.network.get_elapsed_time()),
            is_urgent: true,
            ..NewOfficialPost::default()
        };
        let entry = self.try_call(node, |app| app.publish_official_post(&post))?;
        let actor = self.model.get_actor(node);
        if let (Some(entry), Some(community)) = (entry, &mut self.model.community) {
            community.warnings.insert(entry.entry_id, actor);
        }
        Ok(())
    }

    /// The office and the members list the same officers and warnings. Those include each warning of an
    /// office device, if its writer or the device that kept it is live and has lost no data.
    pub(super) fn check_community(&mut self, nodes: &[NodeId]) -> Result<()> {
        let Some(community) = &self.model.community else {
            return Ok(());
        };
        let mut first_view = None;
        for &node in nodes {
            let view = self.network.run_query(self.get_index(node), |app| {
                let Some(view) = app.get_community()?.filter(|view| view.name.is_some()) else {
                    return Ok(None);
                };
                let officer_ids = Vec::from_iter(view.officers.iter().map(|row| row.user_id));
                Ok(Some((officer_ids, list_warning_ids(app)?)))
            })?;
            let Some(view) = view else {
                continue;
            };
            for (entry_id, author) in &community.warnings {
                let keeper = community.keepers.get(entry_id).copied().flatten();
                let mut actors = keeper.into_iter().chain([*author]);
                require!(
                    self,
                    Delivery,
                    view.1.contains(entry_id)
                        || author.user != community.office
                        || !actors.any(|actor| self.model.is_decision_durable(actor)),
                    "node {node} lacks the warning {entry_id} of node {}",
                    author.node
                );
            }
            let (other, expected) = first_view.get_or_insert((node, view.clone()));
            require!(
                self,
                Delivery,
                view == *expected,
                "node {node} has the officers and warnings {view:?}; node {other} has {expected:?}"
            );
        }
        Ok(())
    }
}
