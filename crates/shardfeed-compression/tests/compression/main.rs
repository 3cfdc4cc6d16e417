//! Tests of the format and the model.

mod properties;
mod sizes;
mod vectors;
