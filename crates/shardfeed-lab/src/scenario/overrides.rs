//! Command-line overrides of scenario values.

use toml::{Table, Value};

/// Applies `assignment`, a dotted path and a TOML value, to `document`. A value that is not valid
/// TOML is taken as a string. Returns `None` if the path cannot be followed.
pub(super) fn apply_override(document: &mut Value, assignment: &str) -> Option<()> {
    let (path, text) = assignment.split_once('=')?;
    let mut target = document;
    for key in path.split('.').map(str::trim) {
        target = match target {
            Value::Table(table) => table.entry(key).or_insert_with(|| Table::new().into()),
            Value::Array(array) => array.get_mut(key.parse::<usize>().ok()?)?,
            _ => return None,
        };
    }
    *target = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Some(())
}
