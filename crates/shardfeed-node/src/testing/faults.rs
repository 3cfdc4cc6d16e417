//! Faults of nodes and paths.

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_store::{Durability, Store, Table, TableOwner};

use super::{Network, NodeIndex, PathConditions};
use crate::engine::{Engine, EngineConfig};
use crate::{App, Result};

impl Network {
    /// Creates an empty store, such as a wiped node has.
    pub fn create_store(&mut self) -> Store {
        Store::open_in_memory(&mut self.rng).expect("a store in memory opens")
    }

    /// Returns the store of `node`, to copy it or to limit its size.
    pub fn get_store(&mut self, node: NodeIndex) -> &mut Store {
        self.prepare_engine(node).get_store()
    }

    /// Returns the settings with which `node` starts next.
    pub fn get_config_mut(&mut self, node: NodeIndex) -> &mut EngineConfig {
        &mut self.nodes[node.0].config
    }

    /// Starts `node`, which must be down, on `store`.
    pub fn start_node(&mut self, node: NodeIndex, store: Store) -> Result<()> {
        assert!(
            self.nodes[node.0].engine.is_none(),
            "{node:?} is already up"
        );
        let rng = SeededRng::from_rng(&mut self.rng);
        let _span = self.enter_span(node);
        self.nodes[node.0].engine = Some(Engine::open(
            self.nodes[node.0].config.clone(),
            store,
            rng,
            self.read_clock(node),
        )?);
        self.drain_outputs(node);
        Ok(())
    }

    /// Makes `relay` tell its devices that the other mirrors have lost nothing in their last start.
    pub fn forge_start_histories(&mut self, relay: NodeIndex) {
        let forge = |app: &mut App| {
            app.forge_start_histories();
            Ok(())
        };
        self.call(relay, forge).expect("the relay is up");
    }

    /// Shuts `node` down cleanly and returns its store.
    pub fn stop_node(&mut self, node: NodeIndex) -> Store {
        drop(self.run_step(node, Engine::shut_down));
        self.crash_node(node)
    }

    /// Restarts `node` as after a rebuild that found all of its rows intact.
    pub fn restart_node_after_rebuild(&mut self, node: NodeIndex) -> Result<()> {
        const REBUILD_MARK: Table<(), ()> =
            Table::declare("volatile/rebuilt", Durability::Derived, TableOwner::User);
        let mut store = self.stop_node(node);
        store.put_row(REBUILD_MARK, &(), &())?;
        store.commit()?;
        assert!(store.has_rebuild_mark()?);
        self.start_node(node, store)
    }

    /// Cuts the power of `node` and returns its store. Peers notice only when they next send.
    pub fn crash_node(&mut self, node: NodeIndex) -> Store {
        let engine = self.nodes[node.0].engine.take().expect("the node is up");
        self.nodes[node.0].busy_until = None;
        self.streams.remove_node_streams(node);
        self.set_paused(node, false);
        engine.into_store().expect("a store in memory rolls back")
    }

    /// Runs `operation` on `node` and cuts the power before its commit.
    pub fn crash_node_during<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T>,
    ) -> Store {
        self.finish_early_commit(node);
        drop(self.prepare_engine(node).call(operation));
        self.drain_outputs(node);
        self.crash_node(node)
    }

    /// Makes each early commit of the relay `node` take `delay`, during which it only forwards.
    pub fn set_store_delay(&mut self, node: NodeIndex, delay: std::time::Duration) {
        self.nodes[node.0].store_delay = delay;
    }

    /// Makes `node` handle the input of up to `delay` in one step, as a busy process does.
    pub fn set_input_delay(&mut self, node: NodeIndex, delay: std::time::Duration) {
        self.nodes[node.0].input_delay = delay;
    }

    /// Makes `node` listen at `address` instead. Dials to its old address get no answer.
    pub fn move_node(&mut self, node: NodeIndex, address: &str) {
        self.addresses.retain(|_, listener| *listener != node);
        self.addresses.insert(address.to_owned(), node);
    }

    /// Freezes or resumes `node`. Bytes sent to a frozen node wait for it.
    pub fn set_paused(&mut self, node: NodeIndex, is_paused: bool) {
        self.nodes[node.0].is_paused = is_paused;
        self.streams.set_paused(self.now, node, is_paused);
        self.drain_outputs(node);
    }

    /// Whether `node` is up and not paused.
    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.nodes[node.0].engine.is_some() && !self.nodes[node.0].is_paused
    }

    /// Blocks or opens one direction of a path. As in TCP, blocked bytes arrive after it opens.
    pub fn set_blocked(&mut self, source: NodeIndex, destination: NodeIndex, is_blocked: bool) {
        self.streams
            .set_blocked(self.now, (source, destination), is_blocked);
    }

    /// Sets the conditions of both directions of a path.
    pub fn set_conditions(
        &mut self,
        left: NodeIndex,
        right: NodeIndex,
        conditions: PathConditions,
    ) {
        self.streams.set_conditions((left, right), conditions);
        self.streams.set_conditions((right, left), conditions);
    }

    /// Loses segments in both directions of a path with probability `loss_rate`, below 1. As in TCP, a lost
    /// segment and all behind it wait for a timeout that doubles with each loss.
    pub fn set_loss_rate(&mut self, left: NodeIndex, right: NodeIndex, loss_rate: f64) {
        self.streams.set_loss_rate((left, right), loss_rate);
        self.streams.set_loss_rate((right, left), loss_rate);
    }

    /// Steps the wall clock of `node` to `wall_clock_ms`.
    pub fn set_wall_clock(&mut self, node: NodeIndex, wall_clock_ms: u64) {
        self.nodes[node.0].wall_clock_origin_ms =
            wall_clock_ms.wrapping_sub(self.get_elapsed_time().as_millis() as u64);
    }
}
