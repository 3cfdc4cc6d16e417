//! Signatures, key derivation and encryption.
