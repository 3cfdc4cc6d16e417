//! CSV (RFC 4180) of other users' text that is safe to open in a spreadsheet.

/// Without it, Excel reads the file in the system's legacy encoding.
const BYTE_ORDER_MARK: char = '\u{feff}';
/// These start a formula. Spreadsheets in East Asian locales accept the full-width forms too.
const FORMULA_PREFIXES: &str = "=+-@＝＋－＠";
/// A spreadsheet that expects another separator ignores the quotes, and starts a cell after these.
const SEPARATORS: &str = ",;\t\r\n";

pub(super) fn format_csv(rows: &[Vec<String>]) -> String {
    let mut csv = String::from(BYTE_ORDER_MARK);
    for row in rows {
        csv += &Vec::from_iter(row.iter().map(|text| format_cell(text))).join(",");
        csv += "\r\n";
    }
    csv
}

/// Quotes `text`, and inserts an apostrophe wherever a formula could start.
fn format_cell(text: &str) -> String {
    let (mut cell, mut is_at_start) = (String::from('"'), true);
    for character in text.chars() {
        if is_at_start && FORMULA_PREFIXES.contains(character) {
            cell.push('\'');
        } else if character == '"' {
            cell.push('"');
        }
        cell.push(character);
        let is_skipped = character.is_whitespace() || character.is_control() || character == '"';
        is_at_start = SEPARATORS.contains(character) || is_at_start && is_skipped;
    }
    cell + "\""
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_starts_a_formula_with_any_separator() {
        for (text, expected) in [
            ("两袋, 5-6 kg", "\"两袋, 5-6 kg\""),
            ("say \"hi\"", "\"say \"\"hi\"\"\""),
            ("=1+1", "\"'=1+1\""),
            ("\t @SUM(A1)", "\"\t '@SUM(A1)\""),
            ("＝1", "\"'＝1\""),
            ("a;\"-1\n+2", "\"a;\"\"'-1\n'+2\""),
        ] {
            assert_eq!(format_cell(text), expected);
        }
    }
}
