//! Publishing, follows and queries.
