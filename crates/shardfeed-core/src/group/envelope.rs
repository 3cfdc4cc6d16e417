//! Invitations sealed for a user's inbox.

use serde::{Deserialize, Serialize};

use super::{EpochKey, Invitation};
use crate::codec::{Reader, decode_value, encode_value, write_bytes};
use crate::crypto::{
    DecryptionKey, EncryptionKey, HPKE_OVERHEAD_BYTES, open_stored, seal_deterministic,
};
use crate::{Secret, SeededRng, UserId};

const ENVELOPE_VERSION: u8 = 1;
const WRAPPED_KEY_BYTES: usize = 32 + HPKE_OVERHEAD_BYTES;
/// The plaintext is padded to a multiple of this, which hides the length of the group's name.
const PADDING_BLOCK_BYTES: usize = 1024;

/// The most devices that one envelope is sealed to.
pub const MAX_ENVELOPE_RECIPIENTS: usize = 16;

/// The plaintext of an envelope.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The invitation.
    pub invitation: Invitation,
    /// Epoch secrets, for an invitee that may reach only a mirror.
    pub keys: Vec<EpochKey>,
}

impl Envelope {
    /// Encrypts the envelope to `device_keys`, the devices of `recipient`. The output names
    /// neither the sender nor the group. Keys of small order are skipped.
    pub fn seal(
        &self,
        recipient: &UserId,
        device_keys: impl Iterator<Item = EncryptionKey>,
        rng: &mut SeededRng,
    ) -> Vec<u8> {
        let mut plaintext = Vec::new();
        write_bytes(&mut plaintext, &encode_value(self));
        write_bytes(&mut plaintext, &encode_value(&self.invitation.preview));
        write_bytes(
            &mut plaintext,
            &encode_value(&self.invitation.removed_parties),
        );
        plaintext.resize(plaintext.len().next_multiple_of(PADDING_BLOCK_BYTES), 0);
        seal_envelope(ENVELOPE_VERSION, recipient, device_keys, &plaintext, rng)
    }

    /// Whether `sealed` claims to be an invitation, and no other message of an inbox.
    pub fn has_invitation_tag(sealed: &[u8]) -> bool {
        sealed.first() == Some(&ENVELOPE_VERSION)
    }

    /// Decrypts `sealed`. Returns `None` if it is malformed or not sealed to `key`.
    pub fn open(recipient: &UserId, key: &DecryptionKey, sealed: &[u8]) -> Option<Self> {
        let plaintext = open_envelope(ENVELOPE_VERSION, recipient, key, sealed)?;
        let mut reader = Reader::new(&plaintext);
        let mut envelope: Self =
            decode_value(reader.read_bytes("envelope", plaintext.len()).ok()?).ok()?;
        let preview = reader
            .read_bytes("preview", plaintext.len())
            .unwrap_or_default();
        envelope.invitation.preview = decode_value(preview).unwrap_or_default();
        let parties = reader
            .read_bytes("removed parties", plaintext.len())
            .unwrap_or_default();
        envelope.invitation.removed_parties = decode_value(parties).unwrap_or_default();
        Some(envelope)
    }
}

/// Encrypts `plaintext` to `device_keys`, the devices of `recipient`, after the byte `tag`.
pub fn seal_envelope(
    tag: u8,
    recipient: &UserId,
    device_keys: impl Iterator<Item = EncryptionKey>,
    plaintext: &[u8],
    rng: &mut SeededRng,
) -> Vec<u8> {
    let content_key = Secret::generate(rng);
    let wrapped_keys: Vec<_> = device_keys
        .take(MAX_ENVELOPE_RECIPIENTS)
        .filter_map(|key| key.seal(&recipient.0, content_key.as_bytes(), rng).ok())
        .collect();
    [
        vec![tag, wrapped_keys.len() as u8],
        wrapped_keys.concat(),
        seal_deterministic(&content_key, &recipient.0, plaintext),
    ]
    .concat()
}

/// Decrypts the output of [`seal_envelope`], if it has `tag` and is sealed to `key`.
pub fn open_envelope(
    tag: u8,
    recipient: &UserId,
    key: &DecryptionKey,
    sealed: &[u8],
) -> Option<Vec<u8>> {
    let mut reader = Reader::new(sealed.strip_prefix(&[tag])?);
    let key_count = reader
        .read_count("recipient count", MAX_ENVELOPE_RECIPIENTS)
        .ok()?;
    let mut wrapped_keys = reader
        .read_slice(key_count * WRAPPED_KEY_BYTES)
        .ok()?
        .chunks(WRAPPED_KEY_BYTES);
    let key_bytes = wrapped_keys.find_map(|wrapped| key.open(&recipient.0, wrapped).ok())?;
    let content_key = Secret::from_bytes(key_bytes.try_into().ok()?);
    open_stored(&content_key, &recipient.0, reader.read_remaining()).ok()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::group::{Attestation, GroupDescriptor, GroupKind, InviteCodeError, Role, Statement};
    use crate::tree::{AuthorityProof, DeviceKeys, RootState, UserKeys};

    const INVITEE: UserId = UserId([7; 32]);

    fn create_invitation(name: &str) -> Invitation {
        let rng = &mut SeededRng::seed_from_u64(1);
        let (user, device) = (UserKeys::generate(rng), DeviceKeys::generate(rng));
        let certificate = RootState::create_user(&user, &device)
            .0
            .certify_device(device.device_id())
            .unwrap();
        let descriptor =
            GroupDescriptor::generate(user.user_id(), GroupKind::AdminsInvite, name.into(), rng);
        let statement = Statement::Invited(INVITEE.into(), Role::Member);
        let proof = AuthorityProof::new(
            certificate,
            &device,
            &statement.compute_challenge(&descriptor.compute_group_id(), 0),
        );
        Invitation {
            removed_parties: Default::default(),
            descriptor,
            attestation: Attestation {
                statement,
                signer_admission: 0,
                proof,
            },
            preview: Default::default(),
        }
    }

    #[test]
    fn envelope_opens_only_on_its_devices_and_hides_the_name_length() {
        let rng = &mut SeededRng::seed_from_u64(2);
        let keys = [(); 3].map(|()| DecryptionKey::from_secret(&Secret::generate(rng)));
        let [short, long] = ["a", &"a".repeat(200)].map(|name| {
            let envelope = Envelope {
                invitation: create_invitation(name),
                keys: Vec::new(),
            };
            envelope.seal(
                &INVITEE,
                keys[..2].iter().map(DecryptionKey::encryption_key),
                rng,
            )
        });
        assert_eq!(short.len(), long.len());
        assert_eq!(
            keys.each_ref()
                .map(|key| Envelope::open(&INVITEE, key, &short).is_some()),
            [true, true, false]
        );
        assert!(Envelope::open(&UserId([8; 32]), &keys[0], &short).is_none());
        assert!(
            (0..200).all(|length| Envelope::open(&INVITEE, &keys[0], &short[..length]).is_none())
        );
    }

    #[test]
    fn envelope_omits_devices_beyond_the_limit() {
        let rng = &mut SeededRng::seed_from_u64(3);
        let keys = [(); MAX_ENVELOPE_RECIPIENTS + 1]
            .map(|()| DecryptionKey::from_secret(&Secret::generate(rng)));
        let envelope = Envelope {
            invitation: create_invitation("a"),
            keys: Vec::new(),
        };
        let sealed = envelope.seal(
            &INVITEE,
            keys.iter().map(DecryptionKey::encryption_key),
            rng,
        );
        let first_omitted = keys
            .iter()
            .position(|key| Envelope::open(&INVITEE, key, &sealed).is_none());
        assert_eq!(first_omitted, Some(MAX_ENVELOPE_RECIPIENTS));
    }

    #[test]
    fn invitation_is_bound_to_its_group_and_invitee() {
        let invitation = Invitation::parse_code(&create_invitation("a").encode_code()).unwrap();
        assert_eq!(
            invitation.verify_invitee(),
            Some((INVITEE.into(), Role::Member))
        );
        let (mut renamed, mut redirected) = (invitation.clone(), invitation);
        renamed.descriptor.name = "b".into();
        redirected.attestation.statement = Statement::Invited(UserId([8; 32]).into(), Role::Member);
        assert_eq!(
            [renamed.verify_invitee(), redirected.verify_invitee()],
            [None; 2]
        );
    }

    #[test]
    fn damaged_invite_code_is_refused_with_its_cause() {
        let code = create_invitation("a").encode_code();
        for (text, expected) in [
            (code[1..].to_owned(), InviteCodeError::WrongPrefix),
            (
                code[..code.len() - 8].to_owned(),
                InviteCodeError::ChecksumMismatch,
            ),
            (
                code.replacen('a', "b", 1),
                InviteCodeError::ChecksumMismatch,
            ),
            (code.repeat(100), InviteCodeError::TooLong),
        ] {
            assert_eq!(Invitation::parse_code(&text).unwrap_err(), expected);
        }
    }
}
