//! The metafeed tree: roots, shards, certificates and proofs.
