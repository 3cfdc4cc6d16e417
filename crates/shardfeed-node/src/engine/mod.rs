//! The whole node as one state machine.
