//! Reading a register that a spreadsheet program saved as CSV or as tab-separated text.

use std::borrow::Cow;

use serde::Deserialize;

use super::office::{normalize_name, parse_name};
use crate::{Error, Reason, Result};

const NAME_HEADERS: &[&str] = &[
    "姓名",
    "名字",
    "社员姓名",
    "成员姓名",
    "会员姓名",
    "name",
    "fullname",
    "membername",
];
const VILLAGE_HEADERS: &[&str] = &[
    "村",
    "村庄",
    "村名",
    "所在村",
    "所属村",
    "行政村",
    "village",
    "villagename",
];
const NUMBER_HEADERS: &[&str] = &[
    "编号",
    "社员编号",
    "成员编号",
    "会员编号",
    "社员号",
    "number",
    "membernumber",
    "memberid",
];
/// A row whose first cell has one of these before a colon or its end sums up the others or signs the sheet.
const FOOTER_LABELS: &[&str] = &[
    "合计",
    "总计",
    "小计",
    "total",
    "制表",
    "制表人",
    "填表人",
    "填报人",
    "审核",
    "审核人",
    "负责人",
    "注",
    "备注",
];
/// The header may follow a title.
const MAX_TITLE_ROWS: usize = 20;

/// One member of the register.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct RegisterRow {
    /// The name that the card attests.
    pub name: String,
    /// The name of the member's village.
    pub village: String,
    /// The office's own number, which tells apart members of one name. It is printed, not attested.
    pub member_number: Option<String>,
}

/// The indexes of the columns that are read.
struct Columns {
    name: usize,
    village: usize,
    member_number: Option<usize>,
    /// Whether the header of the names occurs again, as in a sheet with two members in each row.
    is_repeated: bool,
}

impl Columns {
    fn find(header: &csv::StringRecord) -> Option<Self> {
        let find_column = |names: &[&str]| {
            let normalize = |cell| normalize_name(cell).replace(['_', '-', '\u{feff}'], "");
            (header.iter()).position(|cell| names.contains(&&*normalize(cell)))
        };
        let name = find_column(NAME_HEADERS)?;
        let mut later_cells = header.iter().skip(name + 1);
        Some(Self {
            name,
            is_repeated: later_cells
                .any(|cell| normalize_name(cell) == normalize_name(&header[name])),
            village: find_column(VILLAGE_HEADERS)?,
            member_number: find_column(NUMBER_HEADERS),
        })
    }

    /// Whether `record` has no member: it is a footer, a repeated header, or empty except for a row number.
    fn is_skipped(&self, record: &csv::StringRecord) -> bool {
        let mut cells = (record.iter().enumerate()).filter(|(_, cell)| !cell.is_empty());
        let is_footer = cells.clone().next().is_some_and(|(_, cell)| {
            FOOTER_LABELS.contains(&normalize_name(cell).split(':').next().unwrap_or_default())
        });
        let is_number = |(index, cell): (usize, &str)| {
            Some(index) == self.member_number
                || index == 0
                    && ![self.name, self.village].contains(&0)
                    && cell.parse::<u32>().is_ok()
        };
        is_footer || cells.all(is_number) || Self::find(record).is_some()
    }

    fn parse_row(&self, record: &csv::StringRecord) -> Result<RegisterRow> {
        let get_cell = |index| record.get(index).unwrap_or_default();
        let member_number = self.member_number.map(get_cell);
        let row = RegisterRow {
            name: parse_name("the name", get_cell(self.name))?,
            village: parse_name("the village", get_cell(self.village))?,
            member_number: (member_number.filter(|cell| !cell.is_empty()))
                .map(|cell| parse_name("the member number", cell))
                .transpose()?,
        };
        // Excel writes a question mark for a character that the chosen encoding lacks.
        let is_damaged = |text: &&String| text.contains(['?', char::REPLACEMENT_CHARACTER]);
        if let Some(text) = [&row.name, &row.village].into_iter().find(is_damaged) {
            return Err(Error::InvalidArgument(format!(
                "{text:?} has lost a character; save the file as \"CSV UTF-8\""
            )));
        }
        let is_no_name = |text: &&String| text.starts_with('#') || text.contains([':', '：']);
        if let Some(text) = [&row.name, &row.village].into_iter().find(is_no_name) {
            return Err(Error::InvalidArgument(format!(
                "{text:?} is a formula's error or a label, not a name"
            )));
        }
        let is_rounded = |text: &&String| text.contains("E+") && text.parse::<f64>().is_ok();
        if let Some(text) = row.member_number.as_ref().filter(is_rounded) {
            return Err(Error::InvalidArgument(format!(
                "the member number {text:?} was rounded; format its column as text"
            )));
        }
        Ok(row)
    }
}

/// Decodes by the byte order mark, or else as UTF-8 or as GB 18030, which includes GBK.
#[cfg(not(target_family = "wasm"))]
fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    let encoding = str::from_utf8(bytes).map_or(encoding_rs::GB18030, |_| encoding_rs::UTF_8);
    encoding.decode(bytes).0
}

/// A browser has its own decoders, with which the app converts the file to UTF-8.
#[cfg(target_family = "wasm")]
fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(bytes)
}

/// Parses a register with a column of names and one of villages. Other columns are ignored, except for
/// a member number.
pub fn parse_register(bytes: &[u8]) -> Result<Vec<RegisterRow>> {
    let refuse = |message: String| Reason::InvalidRegister.to_error(message);
    let text = decode_text(bytes);
    for delimiter in *b",\t;" {
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(text.as_bytes());
        let mut records = reader.records();
        let mut first_records = records.by_ref().take(MAX_TITLE_ROWS);
        let Some(columns) = first_records.find_map(|record| Columns::find(&record.ok()?)) else {
            continue;
        };
        if columns.is_repeated {
            return Err(refuse(
                "the header has two columns of names; give each member a row".into(),
            ));
        }
        let mut rows = Vec::new();
        while let Some(record) = records.next() {
            let record = record.map_err(|error| refuse(error.to_string()))?;
            // The reader's position precedes the line break that ends the previous record.
            let offset = record.position().map_or(0, |start| start.byte() as usize);
            let source = text[offset..records.reader().position().byte() as usize].trim();
            let row = if source.contains(['\r', '\n']) && source.matches('"').count() % 2 == 1 {
                Err(Error::InvalidArgument(
                    "a quotation mark is not closed".into(),
                ))
            } else if columns.is_skipped(&record) {
                continue;
            } else {
                columns.parse_row(&record)
            };
            rows.push(row.map_err(|error| {
                let start = text.len() - text[offset..].trim_start_matches(['\r', '\n']).len();
                let line_number = text[..start]
                    .replace("\r\n", "\n")
                    .split(['\r', '\n'])
                    .count();
                refuse(format!("line {line_number}: {error}"))
            })?);
        }
        return Ok(rows);
    }
    Err(refuse(format!(
        "the file has no header row with the columns {} and {} (or name and village); save the sheet as CSV",
        NAME_HEADERS[0], VILLAGE_HEADERS[0]
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGISTER: &str = "社员名册,,,\r\n编号,姓 名,电话,所在村\r\n007,王小明,1,青山村\r\n,,,\r\n,\"Li, Na\",,河口村\r\n,合计：,,2\r\n";

    #[test]
    fn every_encoding_of_excel_gives_the_same_rows() {
        let tab_separated = format!("\u{feff}{}", REGISTER.replace(',', "\t"));
        let tab_separated = tab_separated.replace("Li\t", "Li,");
        let expected = [
            ("王小明", "青山村", Some("007")),
            ("Li, Na", "河口村", None),
        ]
        .map(|(name, village, number)| RegisterRow {
            name: name.into(),
            village: village.into(),
            member_number: number.map(Into::into),
        });
        for bytes in [
            REGISTER.as_bytes().to_vec(),
            format!("\u{feff}{REGISTER}").into_bytes(),
            encoding_rs::GBK.encode(REGISTER).0.into_owned(),
            Vec::from_iter(tab_separated.encode_utf16().flat_map(u16::to_le_bytes)),
            Vec::from_iter(tab_separated.encode_utf16().flat_map(u16::to_be_bytes)),
        ] {
            assert_eq!(parse_register(&bytes).unwrap(), expected);
        }
    }

    #[test]
    fn padding_numbered_empty_rows_and_signatures_are_omitted() {
        let text =
            "序号,姓名,村,注\n1,张\u{3000}三,乙  村,\"两\n行\"\n2,,,\n制表人：王五,,日期：1月1日\n";
        let rows = parse_register(text.as_bytes()).unwrap();
        let names = rows.iter().map(|row| (&*row.name, &*row.village));
        assert_eq!(Vec::from_iter(names), [("张三", "乙村")]);
    }

    #[test]
    fn refusal_names_the_line_and_the_cause() {
        for (text, expected) in [
            ("姓名,村\r\n甲,东村\r\n\r\n乙,\r\n", "line 4: the village"),
            ("姓名,村\n王?,东村\n", "line 2: \"王?\" has lost"),
            ("甲,东村\n", "no header row"),
            ("姓名,村,姓名,村\n甲,东村,乙,东村\n", "two columns of names"),
            (
                "姓名,村,注\n甲,东村,\"老户\n乙,东村,\n",
                "line 2: a quotation mark",
            ),
            (
                "姓名,村\n#N/A,东村\n",
                "line 2: \"#N/A\" is a formula's error",
            ),
            ("姓名,村\n经办：王五,日期\n", "line 2: \"经办"),
            ("姓名,村,编号\n甲,东村,4.20101E+17\n", "was rounded"),
        ] {
            let message = parse_register(text.as_bytes()).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
