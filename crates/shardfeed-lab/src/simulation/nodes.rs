//! Adds nodes and links.

use std::time::Duration;

use anyhow::Result;
use petgraph::unionfind::UnionFind;
use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::EngineConfig;
use shardfeed_node::testing::{NodeIndex, PathConditions};

use super::Simulation;
use super::model::{NodeModel, NodeView, UserModel};
use super::script::{NodeId, UserIndex};

impl Simulation<'_> {
    pub(super) fn is_running(&self, node: NodeId) -> bool {
        let state = self.model.nodes.get(&node);
        state.is_some_and(|state| self.network.is_running(state.index))
    }

    pub(super) fn list_running_nodes(&self) -> Vec<NodeId> {
        let nodes = self.model.nodes.keys().copied();
        nodes.filter(|&node| self.is_running(node)).collect()
    }

    pub(super) fn get_index(&self, node: NodeId) -> NodeIndex {
        self.model.nodes[&node].index
    }

    pub(super) fn add_relay(&mut self, node: NodeId, store_delay: Duration) -> Result<()> {
        let config = AppConfig {
            is_relay: true,
            ..AppConfig::default()
        };
        self.start_new_node(node, node, config)?;
        self.network
            .set_store_delay(self.get_index(node), store_delay);
        self.register_user(node, None)
    }

    pub(super) fn add_user(&mut self, node: NodeId) -> Result<()> {
        self.start_new_node(node, node, AppConfig::default())?;
        let phrase = self.network.call(self.get_index(node), |app| {
            let phrase = app.get_recovery_phrase()?;
            app.confirm_recovery_phrase().map(|()| phrase)
        })?;
        self.register_user(node, Some(phrase))
    }

    pub(super) fn register_user(
        &mut self,
        node: NodeId,
        phrase: Option<RecoveryPhrase>,
    ) -> Result<()> {
        let user = UserModel {
            user_id: (self.network).call(self.get_index(node), |app| Ok(app.get_user_id()))?,
            phrase,
            follows: Default::default(),
        };
        self.model.users.insert(self.model.nodes[&node].user, user);
        Ok(())
    }

    pub(super) fn link_device(&mut self, node: NodeId, primary: NodeId) -> Result<()> {
        if !self.is_running(primary) {
            return Ok(());
        }
        let Some(code) = self.try_call(primary, |app| app.create_link_code())? else {
            return Ok(());
        };
        let enroller = self.model.get_actor(primary);
        self.model.former_primaries.insert(enroller.device_id);
        let config = AppConfig {
            identity: IdentitySource::Link(code),
            ..AppConfig::default()
        };
        self.start_new_node(node, enroller.user, config)?;
        let mut devices = self.model.nodes.iter();
        let is_doubtful = !self.model.is_live(primary)
            || devices.any(|(&other, state)| {
                let is_rival =
                    state.view.is_primary || (state.enroller.is_none() && !state.view.is_linked);
                state.user == enroller.user && ![node, primary].contains(&other) && is_rival
            });
        let state = self.model.get_node_mut(node);
        (state.enroller, state.is_doubtful) = (Some(enroller.device_id), is_doubtful);
        Ok(())
    }

    pub(super) fn recover_user(&mut self, node: NodeId, user: UserIndex) -> Result<()> {
        let Some(phrase) = (self.model.users.get(&user)).and_then(|user| user.phrase.clone())
        else {
            return Ok(());
        };
        let config = AppConfig {
            identity: IdentitySource::Recover(phrase),
            ..AppConfig::default()
        };
        self.doubt_pending_links(user);
        self.model.record_recovery(user);
        self.start_new_node(node, user, config)
    }

    /// Notes that `user` gets another primary, so that the earlier one may not honour its codes.
    pub(super) fn doubt_pending_links(&mut self, user: UserIndex) {
        let devices = self.model.nodes.values().filter(|node| node.user == user);
        let device_ids: Vec<_> = devices.flat_map(|node| node.device_ids.clone()).collect();
        self.model
            .doubt_links(|enroller| device_ids.contains(&enroller));
    }

    fn start_new_node(&mut self, node: NodeId, user: UserIndex, config: AppConfig) -> Result<()> {
        let is_relay = config.is_relay;
        let index = self.network.add_node(config.clone());
        self.network.set_input_delay(index, self.input_delay);
        *self.network.get_config_mut(index) = EngineConfig {
            app: config,
            ..self.config.clone()
        };
        self.restart_node(index)?;
        let state = NodeModel {
            index,
            user,
            is_relay,
            device_ids: vec![self.network.call(index, |app| Ok(app.get_device_id()))?],
            enroller: None,
            is_doubtful: false,
            is_impaired: false,
            has_lost_data: false,
            followed_users: Default::default(),
            view: NodeView::default(),
        };
        self.model.nodes.insert(node, state);
        Ok(())
    }

    pub(super) fn restart_node(&mut self, index: NodeIndex) -> Result<()> {
        let store = self.network.stop_node(index);
        Ok(self.network.start_node(index, store)?)
    }

    pub(super) fn set_uplink(&mut self, node: NodeId, bytes_per_second: u64) -> Result<()> {
        if !self.is_running(node) {
            return Ok(());
        }
        let config = self.network.get_config_mut(self.get_index(node));
        config.max_upload_bytes_per_second = Some(bytes_per_second);
        self.restart_node(self.get_index(node))
    }

    pub(super) fn add_edge(
        &mut self,
        dialler: NodeId,
        listener: NodeId,
        delay: Duration,
        bytes_per_second: u64,
    ) {
        if !self.is_running(dialler)
            || !self.model.nodes.contains_key(&listener)
            || dialler == listener
            || self.model.edges.contains(&(dialler, listener))
        {
            return;
        }
        // A device declares public topics only to a relay that its user has added.
        if self.model.nodes[&dialler].is_relay && !self.model.nodes[&listener].is_relay {
            return self.add_edge(listener, dialler, delay, bytes_per_second);
        }
        let conditions = PathConditions {
            delay,
            jitter: delay / 2,
            bytes_per_second,
        };
        let (from, to) = (self.get_index(dialler), self.get_index(listener));
        self.network.set_conditions(from, to, conditions);
        self.network.connect(from, to);
        self.model.edges.push((dialler, listener));
    }

    /// Adds each relay again whose key has changed, as its users must.
    pub(super) fn accept_reinstalled_relays(&mut self) {
        let relays = std::mem::take(&mut self.model.reinstalled_relays);
        for (dialler, listener) in self.model.edges.clone() {
            if relays.contains(&listener) {
                let (dialler, listener) = (self.get_index(dialler), self.get_index(listener));
                self.network.disconnect(dialler, listener);
                self.network.connect(dialler, listener);
            }
        }
    }

    /// Links every component of the honest nodes to the first node.
    pub(super) fn connect_components(&mut self) {
        let mut components = UnionFind::new(usize::from(NodeId::MAX) + 1);
        let mut nodes = self.list_running_nodes();
        nodes.retain(|node| !self.model.nodes[node].is_impaired);
        for (dialler, listener) in &self.model.edges {
            if nodes.contains(dialler) && nodes.contains(listener) {
                components.union(*dialler, *listener);
            }
        }
        for &node in &nodes {
            if components.union(nodes[0], node) {
                let conditions = PathConditions::default();
                self.add_edge(
                    node,
                    nodes[0],
                    conditions.delay,
                    conditions.bytes_per_second,
                );
            }
        }
    }
}
