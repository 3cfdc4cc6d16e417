//! Parsing recovery phrases as people type them.

use shardfeed_core::UserId;
use shardfeed_core::tree::{PhraseError, RecoveryPhrase, UserKeys};

/// The BIP-39 encoding of 16 bytes of 0x7f.
pub(crate) const PHRASE: &str =
    "legal winner thank year wave sausage worth useful legal winner thank yellow";

fn parse_user_id(text: &str) -> Result<UserId, PhraseError> {
    text.parse()
        .map(|phrase| UserKeys::from_phrase(&phrase).user_id())
}

#[test]
fn formatting_does_not_change_the_user() {
    assert_eq!(PHRASE.parse::<RecoveryPhrase>().unwrap().to_words(), PHRASE);
    let numbered: String = (1..)
        .zip(PHRASE.split(' '))
        .map(|(number, word)| format!("{number}. {word}\r\n"))
        .collect();
    for text in [
        numbered,
        format!("Keep this file safe\rRecovery phrase: {PHRASE}\rWritten in May"),
        format!("恢复短语 {PHRASE}（勿外传）"),
        format!("\u{feff}{}\n", PHRASE.to_uppercase()),
        PHRASE
            .replace(' ', "，\u{3000}")
            .replace("year", "Ｙｅａｒ"),
    ] {
        assert_eq!(
            parse_user_id(&text).unwrap(),
            parse_user_id(PHRASE).unwrap()
        );
    }
}

#[test]
fn errors_name_the_cause() {
    assert_eq!(parse_user_id(""), Err(PhraseError::WordCount(0)));
    assert_eq!(
        parse_user_id(&[PHRASE; 2].join("\n")),
        Err(PhraseError::WordCount(24))
    );
    assert_eq!(
        parse_user_id(&PHRASE.replace("year", "")),
        Err(PhraseError::WordCount(11))
    );
    assert_eq!(
        parse_user_id(&PHRASE.replace("year", "yaer")),
        Err(PhraseError::UnknownWord(4))
    );
    assert_eq!(
        parse_user_id(&PHRASE.replace("yellow", "year")),
        Err(PhraseError::Checksum)
    );
}

#[test]
fn the_chinese_form_is_the_same_phrase() {
    let english = format!("{}about", "abandon ".repeat(11));
    let chinese = english
        .parse::<RecoveryPhrase>()
        .unwrap()
        .to_chinese_words();
    // The BIP-39 vector for 128 zero bits.
    assert_eq!(chinese, "的 的 的 的 的 的 的 的 的 的 的 在");
    for text in [
        chinese.clone(),
        format!("恢复短语：{}。\r\n", chinese.replace(' ', "")),
        format!("My phrase\n1. {}", chinese.replace(' ', "、")),
    ] {
        assert_eq!(text.parse::<RecoveryPhrase>().unwrap().to_words(), english);
    }
    let parse_error = |text: &str| text.parse::<RecoveryPhrase>().unwrap_err();
    assert_eq!(parse_error("的 的 在"), PhraseError::WordCount(3));
    assert_eq!(parse_error(&"的".repeat(12)), PhraseError::Checksum);
}
