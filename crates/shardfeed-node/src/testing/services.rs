//! The group control and device pairing protocols without the circuit that encrypts them.

use shardfeed_core::{Hash, Secret};
use shardfeed_sync::{CircuitId, Role};

use crate::app::{Action, CircuitInput, Service};
use crate::{App, Result};

/// One end of a service's circuit. Its methods return the messages that the application sends.
#[derive(Debug)]
pub struct ServiceEnd {
    /// The channel key. Ends with equal keys belong to one service.
    pub key: Secret,
    service: Service,
}

impl ServiceEnd {
    /// Lists the services of `app`, which must have just been opened.
    pub fn list_ends(app: &mut App) -> Vec<Self> {
        let actions = app.take_actions().into_iter();
        actions
            .filter_map(|action| match action {
                Action::SetService { service, key, .. } => Some(Self { key, service }),
                _ => None,
            })
            .collect()
    }

    /// Opens the circuit.
    pub fn open_circuit(&self, app: &mut App, role: Role) -> Result<Vec<Vec<u8>>> {
        let handshake_hash = Hash::default();
        self.deliver_input(
            app,
            CircuitInput::Opened {
                role,
                handshake_hash,
            },
        )
    }

    /// Delivers a message from the other end.
    pub fn deliver_message(&self, app: &mut App, message: &[u8]) -> Result<Vec<Vec<u8>>> {
        self.deliver_input(app, CircuitInput::Message(message.to_vec()))
    }

    fn deliver_input(&self, app: &mut App, mut input: CircuitInput) -> Result<Vec<Vec<u8>>> {
        let mut messages = Vec::new();
        loop {
            app.handle_circuit(CircuitId(0), self.service, input)?;
            app.prepare_commit()?;
            let previous_count = messages.len();
            for action in app.take_actions() {
                if let Action::SendCircuit { message, .. } = action {
                    messages.push(message);
                }
            }
            if messages.len() == previous_count {
                return Ok(messages);
            }
            input = CircuitInput::Writable;
        }
    }
}
