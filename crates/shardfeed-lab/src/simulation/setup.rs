//! Builds a seed's topology, users and groups.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use shardfeed_core::UserId;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, PathConditions};

use super::model::{Membership, NodeModel, UserModel};
use super::{DELIVERY_BOUND, Simulation};

impl Simulation {
    pub(super) fn set_up(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(0..=3) {
            let relay = self.network.add_relay();
            let store_delay = Duration::from_millis(40 * self.rng.random_range(0..=3));
            self.network.set_store_delay(relay, store_delay);
            self.register_node(relay, None);
        }
        let primaries = (0..self.rng.random_range(2..=6))
            .map(|_| self.add_user())
            .collect::<Result<Vec<_>>>()?;
        self.connect_nodes();
        let devices = self.model.list_devices();
        let are_linked = self.network.run_until(DELIVERY_BOUND, |network| {
            devices.iter().all(|(node, _)| {
                network
                    .call(*node, |app| Ok(app.is_device_linked()))
                    .unwrap_or(false)
            })
        });
        ensure!(
            are_linked,
            "a device was not linked within {DELIVERY_BOUND:?}"
        );
        for (node, user) in &primaries {
            for _ in 0..self.rng.random_range(0..=3) {
                self.follow_random_user(*node, *user)?;
            }
        }
        for _ in 0..self.rng.random_range(1..=3) {
            self.create_group(&primaries)?;
        }
        self.complete_joins()
    }

    fn register_node(&mut self, node: NodeIndex, user: Option<UserId>) {
        self.log_step(format_args!("{node:?} belongs to {user:?}"));
        self.model.nodes.insert(
            node,
            NodeModel {
                user,
                ..NodeModel::default()
            },
        );
    }

    fn add_user(&mut self) -> Result<(NodeIndex, UserId)> {
        let primary = self.network.add_device();
        let (user, phrase) = self.network.call(primary, |app| {
            Ok((app.get_user_id(), app.get_recovery_phrase()?))
        })?;
        self.network
            .call(primary, |app| app.confirm_recovery_phrase())?;
        self.model.users.insert(
            user,
            UserModel {
                phrase,
                follows: Default::default(),
                may_fork: false,
            },
        );
        self.register_node(primary, Some(user));
        for _ in 0..[0, 0, 0, 1, 1, 2][self.rng.random_range(0..6)] {
            let code = self.network.call(primary, |app| app.create_link_code())?;
            let device = self.network.add_node(AppConfig {
                identity: IdentitySource::Link(code),
                ..AppConfig::default()
            });
            self.register_node(device, Some(user));
        }
        Ok((primary, user))
    }

    /// Builds a chain or a random tree, sometimes around the relays, and adds cycles.
    fn connect_nodes(&mut self) {
        let mut nodes: Vec<_> = self.model.nodes.keys().copied().collect();
        let hub_count = if self.rng.random() {
            self.model
                .nodes
                .values()
                .filter(|node| node.user.is_none())
                .count()
        } else {
            0
        };
        nodes[hub_count..].shuffle(&mut self.rng);
        let is_chain = self.rng.random_bool(0.2);
        for index in 1..nodes.len() {
            let parent = match hub_count {
                0 if is_chain => index - 1,
                1.. if self.rng.random_bool(0.8) => self.rng.random_range(0..hub_count.min(index)),
                _ => self.rng.random_range(0..index),
            };
            self.add_edge(nodes[index], nodes[parent]);
        }
        for _ in 0..self.rng.random_range(0..nodes.len()) {
            let pair: Vec<_> = nodes.sample(&mut self.rng, 2).copied().collect();
            self.add_edge(pair[0], pair[1]);
        }
    }

    fn add_edge(&mut self, dialler: NodeIndex, listener: NodeIndex) {
        if self.model.edges.contains(&(dialler, listener)) {
            return;
        }
        let delay = Duration::from_millis(self.rng.random_range(1..100));
        let bytes_per_second = [32_000, 125_000, 1_250_000][self.rng.random_range(0..3)];
        self.network.set_conditions(
            dialler,
            listener,
            PathConditions {
                delay,
                jitter: delay / 2,
                bytes_per_second,
            },
        );
        self.log_step(format_args!("{dialler:?} dials {listener:?}"));
        self.network.connect(dialler, listener);
        self.model.edges.push((dialler, listener));
    }

    fn create_group(&mut self, primaries: &[(NodeIndex, UserId)]) -> Result<()> {
        let (node, creator) = primaries[self.rng.random_range(0..2)];
        let group_id = self.network.call(node, |app| {
            app.create_group(NewGroup {
                name: "group".into(),
                members_can_invite: false,
            })
        })?;
        self.log_step(format_args!("{node:?} creates {group_id:?}"));
        let group = self.model.groups.entry(group_id).or_default();
        group.admin_nodes.push(node);
        group.members.insert(creator, Membership::Joined);
        for _ in 0..self.rng.random_range(1..primaries.len()) {
            self.invite_random_user(node, group_id)?;
        }
        let invitees = primaries.iter().filter(|(_, user)| {
            self.model.get_membership(group_id, *user) == Some(Membership::Invited)
        });
        if let Some(&(admin_node, admin)) = invitees.choose(&mut self.rng)
            && self.rng.random_bool(0.4)
        {
            self.network
                .call(node, |app| app.appoint_admin(group_id, admin))?;
            self.model
                .groups
                .entry(group_id)
                .or_default()
                .admin_nodes
                .push(admin_node);
        }
        Ok(())
    }
}
