//! Entries and runs of signed logs.
