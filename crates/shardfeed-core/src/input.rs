//! Normalization of ids, codes and addresses as people type or paste them.

use unicode_normalization::UnicodeNormalization;

/// How many occurrences of its prefix [`find_code`] tries.
const MAX_PREFIX_COUNT: usize = 4;
/// How many ASCII letters and digits may follow a code with only white space between them.
const MAX_TRAILING_LETTERS: usize = 256;

/// Why [`find_code`] found no code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FindCodeError {
    /// The text does not contain the prefix.
    MissingPrefix,
    /// No valid digits follow the prefix.
    InvalidDigits,
}

/// Folds full-width forms and letter case, and removes white space, invisible characters and the
/// quotes or sentence punctuation around `text`. An inner `。` becomes `.`, and each dash `-`.
pub fn normalize_code(text: &str) -> String {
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

/// Returns the first code in `text` that starts with `prefix` and whose digits `decode` accepts.
/// Words may surround the code, so `decode` must verify a checksum. Hyphens are ignored.
pub fn find_code<T>(
    text: &str,
    prefix: &str,
    decode: impl Fn(&str) -> Option<T>,
) -> Result<T, FindCodeError> {
    let text = normalize_code(text).replace('-', "");
    let mut error = FindCodeError::MissingPrefix;
    for rest in text.split(prefix).skip(1).take(MAX_PREFIX_COUNT) {
        error = FindCodeError::InvalidDigits;
        let digit_count = rest.bytes().take_while(u8::is_ascii_alphanumeric).count();
        let mut lengths = (digit_count.saturating_sub(MAX_TRAILING_LETTERS)..=digit_count).rev();
        if let Some(code) = lengths.find_map(|length| decode(&rest[..length])) {
            return Ok(code);
        }
    }
    Err(error)
}

/// Whether `character` has the Unicode property `Default_Ignorable_Code_Point`.
fn is_invisible(character: char) -> bool {
    matches!(
        character,
        '\u{ad}'
            | '\u{34f}'
            | '\u{61c}'
            | '\u{115f}'..='\u{1160}'
            | '\u{17b4}'..='\u{17b5}'
            | '\u{180b}'..='\u{180f}'
            | '\u{200b}'..='\u{200f}'
            | '\u{202a}'..='\u{202e}'
            | '\u{2060}'..='\u{206f}'
            | '\u{3164}'
            | '\u{fe00}'..='\u{fe0f}'
            | '\u{feff}'
            | '\u{ffa0}'
            | '\u{fff0}'..='\u{fff8}'
            | '\u{1bca0}'..='\u{1bca3}'
            | '\u{1d173}'..='\u{1d17a}'
            | '\u{e0000}'..='\u{e0fff}'
    )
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
            ("\u{2068}a.example:1\u{2069}\u{fe0f}", "a.example:1"),
            ("\u{202a}“a.example:1”\u{202c}", "a.example:1"),
            ("[::1]:7655，", "[::1]:7655"),
            ("【ab\u{2013}cd\u{2011}ef\u{2212}gh】", "ab-cd-ef-gh"),
        ] {
            assert_eq!(normalize_code(text), expected);
        }
    }

    #[test]
    fn a_code_is_found_between_words() {
        let find = |text| find_code(text, "code1", |digits| (digits == "abcdef").then_some(()));
        for text in [
            "茶农群：CODE1-abc\ndef，快来加入",
            "A code1 is this: code1abcdef see you there.",
        ] {
            assert_eq!(find(text), Ok(()), "{text}");
        }
        assert_eq!(find("code1abcde f"), Ok(()));
        assert_eq!(find("code1abcde"), Err(FindCodeError::InvalidDigits));
        assert_eq!(find("abcdef"), Err(FindCodeError::MissingPrefix));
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
