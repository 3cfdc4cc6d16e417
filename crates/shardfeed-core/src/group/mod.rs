//! Group membership, epochs and keys.
