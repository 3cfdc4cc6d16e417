//! The encoding of replicated records.
