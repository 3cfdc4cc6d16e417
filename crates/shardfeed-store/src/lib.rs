//! Durable storage and queries.
