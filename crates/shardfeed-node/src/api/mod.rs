//! The asynchronous application API.
