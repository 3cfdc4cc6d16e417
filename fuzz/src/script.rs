//! The input format of stateful targets: steps, each an opcode byte and a body.
//!
//! Steps are delimited, not length-prefixed, so that a mutation can change a body's length.

const DELIMITER: &[u8] = b"\xf5STEP";
const MAX_STEP_COUNT: usize = 256;

/// Appends one step to `script`.
pub(crate) fn write_step(script: &mut Vec<u8>, opcode: u8, body: &[u8]) {
    script.extend([&[opcode], body, DELIMITER].concat());
}

/// Iterates over the opcode and body of each step.
pub(crate) fn iter_steps(mut script: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let steps = std::iter::from_fn(move || {
        let opcode = *script.split_off_first()?;
        let length = script
            .windows(DELIMITER.len())
            .position(|window| window[0] == DELIMITER[0] && window == DELIMITER);
        let (body, remainder) = script.split_at(length.unwrap_or(script.len()));
        script = remainder.get(DELIMITER.len()..).unwrap_or_default();
        Some((opcode, body))
    });
    steps.take(MAX_STEP_COUNT)
}
