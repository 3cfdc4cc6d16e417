use rand::SeedableRng;

use super::*;
use crate::codec::encode_value;
use crate::tree::{AuthorityProof, DeviceKeys, RootState, UserKeys};
use crate::{Hash, Secret, SeededRng, UserId};

const COMMUNITY_ID: UserId = UserId([1; 32]);
const MEMBER_ID: UserId = UserId([2; 32]);
const OTHER_ID: UserId = UserId([3; 32]);
const CARD_ID: CardId = CardId {
    batch_id: u32::MAX,
    serial: 60_000,
};

fn create_batch_secret(byte: u8) -> BatchSecret {
    BatchSecret(Secret::from_bytes([byte; 32]))
}

fn issue_card(batch_secret: &BatchSecret, card_id: CardId) -> Card {
    let terms = CardTerms {
        community_id: COMMUNITY_ID,
        card_id,
        village_id: u32::MAX,
        use_limit: 1,
    };
    let village_key = VillageKey::derive(&Secret::from_bytes([9; 32]), terms.village_id);
    batch_secret.issue_card(terms, Some("王小明".into()), village_key, "a:1".into())
}

fn compute_state(records: impl IntoIterator<Item = Record>) -> CommunityState {
    let batch = Record::Batch {
        batch_id: CARD_ID.batch_id,
        batch: create_batch_secret(1).describe_batch(CARD_ID.serial),
    };
    let records = (1..).zip([batch].into_iter().chain(records));
    let records = records.map(|(version, record)| VersionedRecord { version, record });
    CommunityState::compute(COMMUNITY_ID, records.collect())
}

#[test]
fn credential_is_valid_only_for_its_user_terms_and_name() {
    let code = issue_card(&create_batch_secret(1), CARD_ID).encode_code();
    let card = Card::parse_code(&format!("https://relay.example/#/enrol/{code}")).unwrap();
    let (state, mut attestation) = (compute_state([]), card.bind_user(MEMBER_ID));
    let verify = |card: &Card, user_id| {
        state.verify_credential(&card.bind_user(MEMBER_ID).credential, &user_id)
    };
    assert_eq!(verify(&card, MEMBER_ID), CredentialStatus::Valid);
    assert_eq!(verify(&card, OTHER_ID), CredentialStatus::Invalid);

    let [mut renamed, mut moved, mut widened] = [(); 3].map(|()| card.clone());
    renamed.name = Some("村长".into());
    moved.terms.village_id = 1;
    widened.terms.use_limit = 2;
    let serial = CARD_ID.serial + 1;
    let beyond_batch = issue_card(&create_batch_secret(1), CardId { serial, ..CARD_ID });
    let forged = issue_card(&create_batch_secret(2), CARD_ID);
    for card in [renamed, moved, widened, beyond_batch, forged] {
        assert_eq!(verify(&card, MEMBER_ID), CredentialStatus::Invalid);
    }

    assert!(attestation.is_bound_to(&MEMBER_ID));
    attestation.name = Some("村长".into());
    assert!(!attestation.is_bound_to(&MEMBER_ID));
}

#[test]
fn holders_and_withdrawals_apply_to_the_users_that_they_name() {
    let card = issue_card(&create_batch_secret(1), CARD_ID);
    let card_id = CARD_ID;
    let tag = (card.bind_user(MEMBER_ID).credential).compute_holder_tag(&MEMBER_ID);
    let holders = [tag.clone()].into();
    let restriction = Record::Holders { card_id, holders };
    let withdraw = |holder| Record::Withdrawal { card_id, holder };
    use CredentialStatus::*;
    for (records, expected) in [
        (vec![restriction.clone()], [Confirmed, Unapproved]),
        (vec![withdraw(Some(tag))], [Withdrawn, Valid]),
        (vec![withdraw(None), restriction], [Withdrawn, Withdrawn]),
    ] {
        let state = compute_state(records);
        let statuses = [MEMBER_ID, OTHER_ID]
            .map(|user_id| state.verify_credential(&card.bind_user(user_id).credential, &user_id));
        assert_eq!(statuses, expected);
    }
}

#[test]
fn concurrent_records_give_one_state_in_either_order() {
    let records = ["East", "West"].map(|name| VersionedRecord {
        version: 1,
        record: Record::Charter { name: name.into() },
    });
    let reversed = records.iter().rev().cloned().collect();
    assert_eq!(
        CommunityState::compute(COMMUNITY_ID, records.into()),
        CommunityState::compute(COMMUNITY_ID, reversed)
    );
}

#[test]
fn credential_and_device_proof_take_less_than_a_kilobyte() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let (user, device) = (UserKeys::generate(rng), DeviceKeys::generate(rng));
    let root = RootState::create_user(&user, &device).0;
    let certificate = root.certify_device(device.device_id()).unwrap();
    let proof = AuthorityProof::new(certificate, &device, &Hash::default());
    let attestation = issue_card(&create_batch_secret(1), CARD_ID).bind_user(user.user_id());
    assert_eq!(encode_value(&attestation.credential).len(), 238);
    assert!(encode_value(&(attestation.credential, proof)).len() < 1000);
}

#[test]
fn card_id_is_read_as_people_type_it() {
    assert_eq!("ＦＦＦＦffff－60000 ".parse(), Ok(CARD_ID));
    assert!("60000".parse::<CardId>().is_err());
}
