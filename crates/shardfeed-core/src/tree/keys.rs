//! The recovery phrase and the keys of users and devices.

use std::{fmt, str::FromStr};

use bip39::{Language, Mnemonic};
use rand::Rng;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{Delegation, RootOperation};
use crate::crypto::{DecryptionKey, EncryptionKey, Signature, SigningKey, compute_hash};
use crate::{DeviceId, PeerKey, Secret, SeededRng, UserId};

const PHRASE_WORD_COUNT: usize = 12;

/// The text is not a recovery phrase. Messages never repeat its words.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// The phrase has too few or too many words.
    #[error("recovery phrase has {0} words, expected {PHRASE_WORD_COUNT}")]
    WordCount(usize),
    /// The word at this position, counted from 1, is misspelt.
    #[error("word {0} of the recovery phrase is not in the BIP-39 word list")]
    UnknownWord(usize),
    /// Every word exists, but they do not form a phrase.
    #[error("recovery phrase has an invalid checksum: a word is incorrect or out of order")]
    Checksum,
}

/// 128 random bits, written as 12 BIP-39 words, from which the user key derives.
#[derive(Clone, ZeroizeOnDrop, Serialize, Deserialize)]
pub struct RecoveryPhrase([u8; 16]);

impl RecoveryPhrase {
    /// Draws a new phrase from `rng`.
    pub fn generate(rng: &mut SeededRng) -> Self {
        let mut phrase = Self([0; 16]);
        rng.fill_bytes(&mut phrase.0);
        phrase
    }

    /// Returns the English words, separated by spaces.
    pub fn to_words(&self) -> String {
        self.format_words(Language::English)
    }

    /// Returns the same phrase as Simplified Chinese characters, separated by spaces.
    pub fn to_chinese_words(&self) -> String {
        self.format_words(Language::SimplifiedChinese)
    }

    fn format_words(&self, language: Language) -> String {
        Mnemonic::from_entropy_in(language, &self.0)
            .expect("128 bits is a BIP-39 entropy length")
            .to_string()
    }
}

/// Every Chinese word is one character, so it needs no separator.
fn split_words(text: &str, language: Language) -> Vec<&str> {
    if language == Language::SimplifiedChinese {
        let is_ideograph = |character| matches!(character, '\u{4E00}'..='\u{9FFF}');
        return text.matches(is_ideograph).collect();
    }
    text.split(|character: char| !character.is_alphabetic())
        .filter(|word| word.bytes().any(|byte| byte.is_ascii()))
        .collect()
}

impl FromStr for RecoveryPhrase {
    type Err = PhraseError;

    /// Reads English or Chinese words.
    ///
    /// Ignores letter case, full-width forms, numbering, punctuation and other scripts. A label or
    /// note is ignored if a colon or a line end separates it from the only sequence of 12 words.
    fn from_str(text: &str) -> Result<Self, PhraseError> {
        let mut text = text.into();
        Mnemonic::normalize_utf8_cow(&mut text);
        let text = Zeroizing::new(text.to_lowercase());
        let count_words = |language| split_words(&text, language).len();
        let language = if count_words(Language::English)
            < count_words(Language::SimplifiedChinese).min(PHRASE_WORD_COUNT / 2)
        {
            Language::SimplifiedChinese
        } else {
            Language::English
        };
        let split_words = |text| split_words(text, language);
        let segments = text.split([':', '\r', '\n']).map(split_words);
        let candidates: Vec<_> = segments
            .filter(|words| words.len() == PHRASE_WORD_COUNT)
            .collect();
        let words =
            <[_; 1]>::try_from(candidates).map_or_else(|_| split_words(&text), |[words]| words);
        if words.len() != PHRASE_WORD_COUNT {
            return Err(PhraseError::WordCount(words.len()));
        }
        match Mnemonic::parse_in_normalized(language, &Zeroizing::new(words.join(" "))) {
            Ok(mnemonic) => {
                let entropy = Zeroizing::new(mnemonic.to_entropy());
                Ok(Self(std::array::from_fn(|index| entropy[index])))
            }
            Err(bip39::Error::UnknownWord(index)) => Err(PhraseError::UnknownWord(index + 1)),
            Err(_) => Err(PhraseError::Checksum),
        }
    }
}

impl fmt::Debug for RecoveryPhrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryPhrase(..)")
    }
}

/// The keys that derive from a recovery phrase.
#[derive(Debug, Clone)]
pub struct UserKeys {
    signing_key: SigningKey,
    account_secret: Secret,
    keyring_key: DecryptionKey,
}

impl UserKeys {
    /// Derives the keys of `phrase`.
    pub fn from_phrase(phrase: &RecoveryPhrase) -> Self {
        let seed = Secret::from_bytes(compute_hash("shardfeed v1 phrase", &[&phrase.0]).0);
        Self {
            signing_key: SigningKey::from_secret(&seed.derive_secret("user signing key", &[])),
            account_secret: seed.derive_secret("account secret", &[]),
            keyring_key: DecryptionKey::from_secret(&seed.derive_secret("keyring key", &[])),
        }
    }

    /// Derives the keys of a new phrase, which is discarded.
    pub fn generate(rng: &mut SeededRng) -> Self {
        Self::from_phrase(&RecoveryPhrase::generate(rng))
    }

    /// Returns the public key that identifies the user.
    pub fn user_id(&self) -> UserId {
        UserId(self.signing_key.verifying_key().0)
    }

    /// Returns the permanent secret that every device of the user keeps. A revoked device still
    /// knows it, so it must not be the only protection of later data.
    pub fn account_secret(&self) -> &Secret {
        &self.account_secret
    }

    /// Returns the key that opens the keyring. Devices keep only its public key, so a revoked
    /// device cannot read later keyring entries.
    pub fn keyring_key(&self) -> &DecryptionKey {
        &self.keyring_key
    }

    pub(super) fn sign_delegation(&self, number: u32, primary: DeviceId) -> Delegation {
        let mut delegation = Delegation {
            number,
            primary,
            signature: Signature::PLACEHOLDER,
        };
        delegation.signature = self.signing_key.sign_hash(&delegation.compute_hash());
        delegation
    }
}

/// The keys that derive from one device's secret.
#[derive(Debug, Clone)]
pub struct DeviceKeys {
    secret: Secret,
    signing_key: SigningKey,
}

impl DeviceKeys {
    /// Derives the keys of `secret`.
    pub fn from_secret(secret: Secret) -> Self {
        let signing_key = SigningKey::from_secret(&secret.derive_secret("device signing key", &[]));
        Self {
            secret,
            signing_key,
        }
    }

    /// Draws a new device secret from `rng`.
    pub fn generate(rng: &mut SeededRng) -> Self {
        Self::from_secret(Secret::generate(rng))
    }

    /// Returns the device secret.
    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    /// Returns the public key that identifies the device.
    pub fn device_id(&self) -> DeviceId {
        DeviceId(self.signing_key.verifying_key().0)
    }

    /// Returns the key that signs shard entries and challenges, and on a primary, root entries.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Derives the key that opens invitations.
    pub fn derive_decryption_key(&self) -> DecryptionKey {
        DecryptionKey::from_secret(&self.secret.derive_secret("device decryption key", &[]))
    }

    /// Derives the public key of [`Self::derive_decryption_key`].
    pub fn derive_encryption_key(&self) -> EncryptionKey {
        self.derive_decryption_key().encryption_key()
    }

    /// Derives the static X25519 private key of the link handshake. Its public key does not
    /// reveal the device or the user.
    pub fn derive_transport_secret(&self) -> Secret {
        self.secret.derive_secret("transport key", &[])
    }

    /// Derives the public key of [`Self::derive_transport_secret`].
    pub fn derive_peer_key(&self) -> PeerKey {
        PeerKey(
            DecryptionKey::from_secret(&self.derive_transport_secret())
                .encryption_key()
                .0,
        )
    }

    /// Builds the root operation that links this device.
    pub fn build_enroll_operation(&self) -> RootOperation {
        RootOperation::EnrollDevice(self.device_id(), self.derive_encryption_key())
    }
}
