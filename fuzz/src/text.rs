//! Text that users type or paste.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use shardfeed_core::group::{GroupLink, Invitation};
use shardfeed_core::tree::RecoveryPhrase;
use shardfeed_core::{PeerKey, UserId};
use shardfeed_node::app::identity::LinkCode;
use shardfeed_node::engine::PeerAddress;

use crate::Seeds;
use crate::fixture::{AUTHOR, FIXTURE, create_rng};

/// Parses `text`, and asserts that the printed value parses to the same value.
fn check_round_trip<T: FromStr<Err: Debug> + Display>(text: &str) -> Option<()> {
    let printed = text.parse::<T>().ok()?.to_string();
    assert_eq!(printed.parse::<T>().unwrap().to_string(), printed);
    Some(())
}

/// Reads the input as an invite code, a group link, a link code, an id and a recovery phrase.
pub(crate) fn parse_code(input: &[u8]) -> Option<()> {
    let text = &String::from_utf8_lossy(input);
    let results = [
        Invitation::parse_code(text).ok().map(drop),
        GroupLink::parse_code(text).ok().map(drop),
        check_round_trip::<LinkCode>(text),
        check_round_trip::<UserId>(text),
        text.parse::<RecoveryPhrase>().ok().map(drop),
    ];
    results.into_iter().flatten().next()
}

pub(crate) fn create_code_seeds() -> Seeds {
    let phrase = RecoveryPhrase::generate(&mut create_rng(1)).to_words();
    let codes = FIXTURE.with_borrow_mut(|fixture| {
        let group_id = fixture.group_id;
        [
            fixture.run_app(AUTHOR, |app| app.create_group_link(group_id).unwrap()),
            fixture.invite_code.clone(),
            fixture.link_code.clone(),
            fixture.author.to_string(),
            phrase,
        ]
    });
    codes.map(String::into_bytes).into()
}

pub(crate) fn parse_peer_address(input: &[u8]) -> Option<()> {
    check_round_trip::<PeerAddress>(&String::from_utf8_lossy(input))
}

pub(crate) fn create_address_seeds() -> Seeds {
    [
        "127.0.0.1:7400",
        " [::1]:1\n",
        "https://relay.example/#peer=relay.example:7655",
        &format!("{}@Relay.Example:65535", PeerKey([7; 32])),
    ]
    .map(Vec::from)
    .into()
}
