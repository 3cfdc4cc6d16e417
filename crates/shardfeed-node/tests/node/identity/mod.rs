//! The life of devices on a simulated network.

mod expiry;
mod fixture;
mod forked_cutoffs;
mod group_deletions;
mod helpers;
mod joining;
mod keyring_recipients;
mod late_entries;
mod late_operations;
mod lost_groups;
mod member_names;
mod pairing;
mod profiles;
mod recovered_keys;
mod recovered_state;
mod recovery;
mod refused_calls;
mod replaced_primaries;
mod restored_links;
mod restores;
mod revocations;
mod revoked_settings;
mod root_forks;
mod setting_order;
mod settings;
mod unproven_cutoffs;
