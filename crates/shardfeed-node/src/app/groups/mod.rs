//! Private groups.
