//! The life of devices on a simulated network.

mod fixture;
mod late_entries;
mod late_operations;
mod pairing;
mod recovery;
mod restores;
mod revocations;
mod root_forks;
mod settings;
