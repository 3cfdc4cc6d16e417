//! The single-use code with which a new device joins a user.

use std::{fmt, str::FromStr};

use data_encoding::BASE32_NOPAD_NOCASE;
use rand::Rng;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{DecodeError, Reader};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Secret, SeededRng, UserId};

/// Names the kind of code and its format version.
const PREFIX: &str = "link1";

/// The text is not a link code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LinkCodeError {
    /// The text is something else, such as an invite code.
    #[error("link code must start with \"{PREFIX}-\"")]
    Prefix,
    /// A character is missing or incorrect.
    #[error("link code has an invalid checksum: it is incomplete or mistyped")]
    Checksum,
}

/// A user id and a 128-bit secret. Whoever presents the secret first is linked to that user.
#[derive(Clone, Serialize, Deserialize)]
pub struct LinkCode {
    pub(super) user_id: UserId,
    secret: [u8; 16],
}

impl LinkCode {
    pub(super) fn generate(user_id: UserId, rng: &mut SeededRng) -> Self {
        let mut secret = [0; 16];
        rng.fill_bytes(&mut secret);
        Self { user_id, secret }
    }

    /// Derives the key of the pairing channel.
    pub(super) fn derive_key(&self) -> Secret {
        Secret::from_bytes(
            compute_hash("shardfeed v1 link code", &[&self.user_id.0, &self.secret]).0,
        )
    }

    /// Computes the local name of the code.
    pub(super) fn compute_id(&self) -> Hash {
        self.derive_key().compute_mac("link code id", &[])
    }

    fn compute_checksum(&self) -> [u8; 2] {
        let [first, second, ..] = self.compute_id().0;
        [first, second]
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let code = Self {
            user_id: UserId(reader.read_array()?),
            secret: reader.read_array()?,
        };
        (reader.read_remaining() == code.compute_checksum())
            .then_some(code)
            .ok_or(DecodeError::Invalid("checksum"))
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.user_id.0[..], &self.secret, &self.compute_checksum()].concat();
        write!(
            formatter,
            "{PREFIX}-{}",
            BASE32_NOPAD_NOCASE.encode(&bytes).to_lowercase()
        )
    }
}

impl fmt::Debug for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LinkCode({:?})", self.user_id)
    }
}

impl FromStr for LinkCode {
    type Err = LinkCodeError;

    /// Ignores letter case, white space, hyphens and the words around the code.
    fn from_str(text: &str) -> Result<Self, LinkCodeError> {
        let decode_digits =
            |digits: &str| Self::decode(&BASE32_NOPAD_NOCASE.decode(digits.as_bytes()).ok()?).ok();
        shardfeed_core::find_code(text, PREFIX, decode_digits).map_err(|error| match error {
            shardfeed_core::FindCodeError::MissingPrefix => LinkCodeError::Prefix,
            shardfeed_core::FindCodeError::InvalidDigits => LinkCodeError::Checksum,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn parsing_tolerates_formatting_and_detects_typos() {
        let code = LinkCode::generate(UserId([7; 32]), &mut SeededRng::seed_from_u64(1));
        let text = code.to_string();
        let parse_id = |text: &str| text.parse().map(|code: LinkCode| code.compute_id());
        let wrapped = format!(" {}\r\n{}\n", &text[..40], text[40..].to_uppercase());
        assert_eq!(parse_id(&wrapped), Ok(code.compute_id()));
        assert_eq!(
            parse_id(&format!("关联码：\u{2068}{text}\u{2069} thanks")),
            Ok(code.compute_id())
        );
        assert_eq!(
            parse_id(&text[..text.len() - 8]),
            Err(LinkCodeError::Checksum)
        );
        assert_eq!(
            parse_id(&text.replacen('a', "b", 1)),
            Err(LinkCodeError::Checksum)
        );
        assert_eq!(parse_id("链接"), Err(LinkCodeError::Prefix));
    }
}
