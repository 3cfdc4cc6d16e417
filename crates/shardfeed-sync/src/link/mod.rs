//! The encrypted, prioritised message link.
