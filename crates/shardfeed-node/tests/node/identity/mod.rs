//! The life of devices on a simulated network.

mod fixture;
mod pairing;
mod recovery;
mod restores;
mod root_forks;
