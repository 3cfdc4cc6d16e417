//! The user's identity and devices.
