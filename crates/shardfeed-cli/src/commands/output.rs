//! Formats API responses for a terminal.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use anyhow::Result;
use jiff::{Timestamp, tz::TimeZone};
use qrcode::{QrCode, render::unicode::Dense1x2};
use serde_json::{Value, value::RawValue};
use unicode_width::UnicodeWidthStr;

/// Writes a line to standard output. Unlike `println!`, it does not panic on a closed pipe.
pub(super) fn print_line(line: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// Parses a response for formatting. Each `content` stays JSON text, because a [`Value`] rounds
/// numbers and sorts members.
pub(super) fn parse_response(response: &RawValue) -> serde_json::Result<Value> {
    let text = response.get();
    if text.starts_with('[') {
        let items: Vec<&RawValue> = serde_json::from_str(text)?;
        items.into_iter().map(parse_response).collect()
    } else if text.starts_with('{') {
        let members: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
        let members = members
            .into_iter()
            .map(|(name, member)| match name.as_str() {
                "content" => Ok((name, normalize_json(member).into())),
                _ => Ok((name, parse_response(member)?)),
            });
        members.collect()
    } else {
        text.parse()
    }
}

/// Returns `json` without whitespace between tokens and without optional escapes in strings. It keeps
/// the digits of numbers and the order of members.
pub(super) fn normalize_json(json: &RawValue) -> String {
    let (mut normalized, mut remaining) = (String::new(), json.get());
    loop {
        let (tokens, rest) = remaining.split_at(remaining.find('"').unwrap_or(remaining.len()));
        normalized.extend(tokens.split_ascii_whitespace());
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<&RawValue>();
        let Some(Ok(literal)) = values.next() else {
            return normalized;
        };
        match serde_json::from_str::<Value>(literal.get()) {
            Ok(string) => normalized += &string.to_string(),
            // A lone surrogate has no unescaped form.
            Err(_) => normalized += literal.get(),
        }
        remaining = &rest[literal.get().len()..];
    }
}

/// Returns the member `text` of a `content` from [`parse_response`].
pub(super) fn parse_text(content: &Value) -> Option<String> {
    let members: BTreeMap<String, &RawValue> = serde_json::from_str(content.as_str()?).ok()?;
    serde_json::from_str(members.get("text")?.get()).ok()
}

/// Escapes control characters, so that another user's text cannot control the terminal.
pub(super) fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats a JSON value on one line.
pub(super) fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::Bool(true) => "yes".to_owned(),
        Value::Bool(false) => "no".to_owned(),
        Value::String(text) => escape_text(text),
        Value::Array(items) => items.iter().map(format_cell).collect::<Vec<_>>().join(", "),
        Value::Number(_) | Value::Object(_) => escape_text(&value.to_string()),
    }
}

/// Formats each field of `object` that is not an array on its own line.
pub(super) fn format_fields(object: &Value) -> String {
    let fields = object
        .as_object()
        .into_iter()
        .flatten()
        .filter(|(_, value)| !value.is_array());
    fields
        .map(|(key, value)| format!("{key:<16} {}", format_cell(value)))
        .collect::<Vec<_>>()
        .join("\n")
}

/// Formats the fields `columns` of `items` as an aligned table with a header.
pub(super) fn format_table(items: &[Value], columns: &[&str]) -> String {
    let mut lines = vec![String::new(); items.len() + 1];
    for column in columns {
        let mut cells = vec![column.to_uppercase()];
        cells.extend(items.iter().map(|item| format_cell(&item[column])));
        let width = cells.iter().map(|cell| cell.width()).max().unwrap_or(0) + 2;
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line += &cell;
            *line += &" ".repeat(width - cell.width());
        }
    }
    lines
        .iter()
        .map(|line| line.trim_end())
        .collect::<Vec<_>>()
        .join("\n")
}

/// Formats each entry as a header line followed by its indented text.
pub(super) fn format_entries(entries: &[Value]) -> String {
    entries
        .iter()
        .map(format_entry)
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn format_entry(entry: &Value) -> String {
    let author: String = format_cell(&entry["author"]).chars().take(12).collect();
    let timestamp = format_timestamp(&entry["timestamp"]);
    let mut lines = vec![format!(
        "{timestamp}  author {author}  entry {}",
        format_cell(&entry["entry_id"])
    )];
    if let Some(branch) = entry["branch"].as_u64() {
        lines[0] += &format!("  fork branch {branch}");
    }
    if entry["is_excerpt"] == true {
        lines[0] += "  excerpt";
    }
    if entry["edited_text"].is_string() {
        lines[0] += "  edited";
    }
    if let Some(state) = entry["quote"]["state"].as_str() {
        let text = entry["quote"]["text"].as_str();
        lines.push(format!(
            "> {}",
            text.map_or_else(|| format!("({state})"), escape_text)
        ));
    }
    let edited_text = entry["edited_text"].as_str().map(String::from);
    match edited_text.or_else(|| parse_text(&entry["content"])) {
        Some(text) => lines.extend(text.lines().map(escape_text)),
        None => lines.push(format_cell(&entry["content"])),
    }
    lines.extend(format_responses(entry));
    lines.join("\n    ")
}

/// Returns a line for each option of a poll, for a sign-up list and for each emoji.
fn format_responses(entry: &Value) -> Vec<String> {
    let mut lines = Vec::new();
    for (index, option) in (entry["poll"]["options"].as_array().into_iter().flatten()).enumerate() {
        let text = format_cell(&option["text"]);
        lines.push(format!("[{index}] {text}: {}", option["vote_count"]));
    }
    lines.extend(
        (entry["sign_up"]["row_count"].as_u64()).map(|count| format!("signed up: {count}")),
    );
    for reaction in entry["reactions"].as_array().into_iter().flatten() {
        lines.push(format!(
            "{} {}",
            format_cell(&reaction["emoji"]),
            reaction["user_count"]
        ));
    }
    lines
}

pub(super) fn format_timestamp(milliseconds: &Value) -> String {
    match milliseconds.as_i64().map(Timestamp::from_millisecond) {
        Some(Ok(timestamp)) => timestamp
            .to_zoned_datetime(TimeZone::system())
            .strftime("%F %R")
            .to_string(),
        _ => format_cell(milliseconds),
    }
}

/// Draws `text` as a QR code. On a terminal it sets black on white, which every scanner reads.
pub(super) fn format_qr_code(text: &str) -> Result<String> {
    let image = QrCode::new(text)?.render::<Dense1x2>().build();
    if !io::stdout().is_terminal() {
        return Ok(image);
    }
    Ok(image
        .lines()
        .map(|line| format!("\x1b[30;107m{line}\x1b[0m"))
        .collect::<Vec<_>>()
        .join("\n"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn table_aligns_wide_characters() {
        let items = [
            json!({"name": "茶园组", "count": 2}),
            json!({"name": "tea"}),
        ];
        assert_eq!(
            format_table(&items, &["name", "count"]),
            "NAME    COUNT\n茶园组  2\ntea     -"
        );
    }

    #[test]
    fn content_is_normalized_but_keeps_numbers_and_member_order() {
        let text = "{\"content\": {\r\n\"z\": \"\\u8336 \\\"\\n\",\t\"a\": [1.10, \"\\ud800\"]}}";
        let response = parse_response(serde_json::from_str(text).unwrap()).unwrap();
        assert_eq!(
            response["content"],
            r#"{"z":"茶 \"\n","a":[1.10,"\ud800"]}"#
        );
    }

    #[test]
    fn entry_text_cannot_emit_terminal_escapes() {
        let entry = json!({"timestamp": u64::MAX, "content": {"text": "a\u{1b}[2J\r\nb\u{9b}"}});
        let entry = parse_response(&serde_json::value::to_raw_value(&entry).unwrap()).unwrap();
        assert!(format_entry(&entry).ends_with("\n    a\\u{1b}[2J\n    b\\u{9b}"));
    }
}
