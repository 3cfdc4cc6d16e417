//! Normalization of ids, codes and addresses as people type or paste them.

use unicode_normalization::UnicodeNormalization;

/// Folds full-width forms and letter case, and removes white space, invisible characters and the
/// quotes or sentence punctuation around `text`. An inner `。` becomes `.`, and each dash `-`.
pub fn normalize_code(text: &str) -> String {
    let is_invisible = |character| {
        matches!(
            character,
            '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}'
        )
    };
    let folded: String = text
        .nfkc()
        .filter(|&character| !character.is_whitespace() && !is_invisible(character))
        .map(|character| match character {
            '。' => '.',
            '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
            _ => character.to_ascii_lowercase(),
        })
        .collect();
    folded
        .trim_matches(|character| {
            ".,;!?、\"'“”‘’「」『』《》【】〖〗〔〕〈〉«»<>()".contains(character)
        })
        .to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, UserId};

    #[test]
    fn typed_forms_equal_the_clean_form() {
        for (text, expected) in [
            ("“１９２。168。1。5：7655”。", "192.168.1.5:7655"),
            ("\u{feff}Relay.Example : 7655\r\n", "relay.example:7655"),
            ("[::1]:7655，", "[::1]:7655"),
            ("【ab\u{2013}cd\u{2011}ef\u{2212}gh】", "ab-cd-ef-gh"),
        ] {
            assert_eq!(normalize_code(text), expected);
        }
    }

    #[test]
    fn a_user_id_is_read_from_typed_text_and_from_a_follow_link() {
        let half = "ab".repeat(16);
        for text in [
            format!("{half} {half}。"),
            format!("ＡＢ{}\u{200b}\n{half}", &half[2..]),
            format!("http://127.0.0.1:7656/#/users/{half}{half}。"),
        ] {
            assert_eq!(text.parse(), Ok(UserId([0xab; 32])), "{text}");
        }
        let link = format!("http://127.0.0.1:7656/#/users/{half}{half}");
        assert!(link.parse::<GroupId>().is_err());
        assert!(format!("{link}a").parse::<UserId>().is_err());
    }
}
