//! The test vectors of the group formats.

use super::*;

#[test]
fn formats_match_the_vectors_in_the_specification() {
    let descriptor = GroupDescriptor::new(
        Secret::from_bytes([1; 32]),
        get_user_id(2),
        GroupKind::AdminsInvite,
        "a".into(),
    );
    let key = EpochKey::Secret(Secret::from_bytes([3; 32]));
    let vectors = [
        ("Group id", descriptor.compute_group_id().0.to_vec()),
        (
            "Control key",
            descriptor.derive_control_key().as_bytes().to_vec(),
        ),
        (
            "Message `{}` by the founder",
            key.seal_content(&descriptor.founder, b"{}").unwrap(),
        ),
        (
            "First `StartEpoch`",
            encode_founding_operations(&key, &[], &[]).concat(),
        ),
    ];
    let rows = vectors
        .map(|(name, bytes)| {
            format!(
                "| {name} | `{}` |\n",
                data_encoding::HEXLOWER.encode(&bytes)
            )
        })
        .concat();
    assert!(
        include_str!("../../../../../docs/protocol/groups.md").contains(&rows),
        "the format changed; actual vectors:\n{rows}"
    );
}

#[test]
fn message_of_entry_format_1_opens_and_is_not_packed() {
    let key = EpochKey::Secret(Secret::from_bytes([3; 32]));
    let body = data_encoding::HEXLOWER
        .decode(b"7ce1774ab949aafd19b7893f136a220abe350c39")
        .unwrap();
    let author = get_user_id(2);
    assert_eq!(key.open_content(&author, &body).unwrap(), b"{}");
    assert_eq!(key.open_resealable_content(&author, &body), None);
}
