//! The symbols that the model predicts, and how a text divides into them.

use std::ops::Range;

use crate::DecompressError;
use crate::coder::{Decoder, Encoder};

/// A code point, or one of the constants of this type.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Symbol(pub u32);

impl Symbol {
    /// The end of the content. It is also the context of the first symbol.
    pub const END: Self = Self(0x11_0000);
    const HEXADECIMAL: Self = Self(0x11_0001);
    const BASE64: Self = Self(0x11_0002);
    /// A literal in the same aligned range of [`NEAR_CODE_POINT_COUNT`] as the previous literal.
    const NEAR_LITERAL: Self = Self(0x11_0003);
    /// A literal in the first of [`LITERAL_RANGES`]. The symbols of the others follow.
    const FIRST_RANGE_LITERAL: u32 = 0x11_0004;

    /// Lists the symbols that are not code points. Every model contains them.
    pub fn list_special() -> impl Iterator<Item = Self> {
        (Self::END.0..Self::FIRST_RANGE_LITERAL + LITERAL_RANGES.len() as u32).map(Self)
    }
}

/// A literal is a character that the model lacks. These ranges hold the alphabets with two bytes in
/// UTF-8, the common Han characters, the emoji, and everything.
const LITERAL_RANGES: [Range<u32>; 4] = [
    0x80..0x800,
    0x4e00..0xa000,
    0x1_f300..0x1_fb00,
    0..0x11_0000,
];
const NEAR_CODE_POINT_COUNT: u32 = 128;

/// A fixed number of equally likely digits.
#[derive(Debug)]
struct Block {
    symbol: Symbol,
    digits: &'static [u8],
    length: usize,
}

/// An id is two of these.
const HEXADECIMAL_BLOCK: Block = Block {
    symbol: Symbol::HEXADECIMAL,
    digits: b"0123456789abcdef",
    length: 32,
};
/// A picture's preview is five of these.
const BASE64_BLOCK: Block = Block {
    symbol: Symbol::BASE64,
    digits: b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/",
    length: 20,
};

/// A symbol, and the operands that follow it.
#[derive(Debug, Clone, Copy)]
pub struct Token<'a>(Symbol, Operands<'a>);

#[derive(Debug, Clone, Copy)]
enum Operands<'a> {
    None,
    Literal { offset: u32, range_length: u32 },
    Digits(&'static Block, &'a [u8]),
}

impl Token<'_> {
    /// Returns what the model predicts.
    pub fn get_symbol(&self) -> Symbol {
        self.0
    }

    pub(crate) fn encode_operands(&self, encoder: &mut Encoder) {
        match self.1 {
            Operands::None => {}
            Operands::Literal {
                offset,
                range_length,
            } => encoder.encode_uniform(offset, range_length),
            Operands::Digits(block, text) => {
                for character in text {
                    let value = block.digits.iter().position(|digit| digit == character);
                    let value = value.expect("a block has only its digits");
                    encoder.encode_uniform(value as u32, block.digits.len() as u32);
                }
            }
        }
    }
}

fn is_hexadecimal_digit(byte: &u8) -> bool {
    matches!(byte, b'0'..=b'9' | b'a'..=b'f')
}

fn is_base64_digit(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/')
}

/// Returns the kind and the number of the blocks at `offset`. The decoder does not depend on these rules.
fn find_blocks(text: &[u8], offset: usize) -> Option<(&'static Block, usize)> {
    let (before, rest) = text.split_at(offset);
    let count_digits =
        |is_digit: fn(&u8) -> bool| rest.iter().take_while(|byte| is_digit(byte)).count();
    if let count @ 1.. = count_digits(is_hexadecimal_digit) / HEXADECIMAL_BLOCK.length {
        return Some((&HEXADECIMAL_BLOCK, count));
    }
    // Only a whole string or the data of a `data:` URL is taken for Base64. A message's text is
    // not, so that random text keeps the size that a measurement gave it.
    let is_text = before.ends_with(br#""text":""#) || before.ends_with(br#""text": ""#);
    if is_text || !before.ends_with(b"\"") && !before.ends_with(b"base64,") {
        return None;
    }
    let length = count_digits(is_base64_digit);
    let count = length / BASE64_BLOCK.length;
    (count >= 2 && matches!(rest.get(length), Some(b'"' | b'='))).then_some((&BASE64_BLOCK, count))
}

fn get_near_range(previous_literal: u32) -> Range<u32> {
    let start = previous_literal - previous_literal % NEAR_CODE_POINT_COUNT;
    start..start + NEAR_CODE_POINT_COUNT
}

fn create_literal(code_point: u32, previous_literal: u32) -> Token<'static> {
    let ranges = [get_near_range(previous_literal)]
        .into_iter()
        .chain(LITERAL_RANGES);
    let (symbol, range) = ((Symbol::NEAR_LITERAL.0..).zip(ranges))
        .find(|(_, range)| range.contains(&code_point))
        .expect("the last range has every code point");
    let (offset, range_length) = (code_point - range.start, range.end - range.start);
    Token(
        Symbol(symbol),
        Operands::Literal {
            offset,
            range_length,
        },
    )
}

/// Passes the tokens of `text` to `visit`, ending with [`Symbol::END`]. A character that fails
/// `is_in_model` becomes a literal.
pub fn split_tokens<'a>(
    text: &'a str,
    is_in_model: impl Fn(Symbol) -> bool,
    mut visit: impl FnMut(Token<'a>),
) {
    let (mut offset, mut previous_literal) = (0, 0);
    while let Some(character) = text[offset..].chars().next() {
        if let Some((block, count)) = find_blocks(text.as_bytes(), offset) {
            for digits in text.as_bytes()[offset..].chunks(block.length).take(count) {
                visit(Token(block.symbol, Operands::Digits(block, digits)));
            }
            offset += count * block.length;
            continue;
        }
        let code_point = u32::from(character);
        if is_in_model(Symbol(code_point)) {
            visit(Token(Symbol(code_point), Operands::None));
        } else {
            visit(create_literal(code_point, previous_literal));
            previous_literal = code_point;
        }
        offset += character.len_utf8();
    }
    visit(Token(Symbol::END, Operands::None));
}

/// Joins decoded symbols into a text.
pub(crate) struct Output {
    pub(crate) text: String,
    previous_literal: u32,
}

impl Output {
    pub(crate) fn with_capacity(byte_count: usize) -> Self {
        Self {
            text: String::with_capacity(byte_count),
            previous_literal: 0,
        }
    }

    /// Appends `symbol`, which is not [`Symbol::END`], and reads its operands from `decoder`.
    pub(crate) fn append_symbol(
        &mut self,
        symbol: Symbol,
        decoder: &mut Decoder,
    ) -> Result<(), DecompressError> {
        let range = match symbol {
            Symbol(..=0x10_ffff) => return self.append_code_point(symbol.0),
            Symbol::HEXADECIMAL => return self.append_block(&HEXADECIMAL_BLOCK, decoder),
            Symbol::BASE64 => return self.append_block(&BASE64_BLOCK, decoder),
            Symbol::NEAR_LITERAL => get_near_range(self.previous_literal),
            _ => LITERAL_RANGES[(symbol.0 - Symbol::FIRST_RANGE_LITERAL) as usize].clone(),
        };
        self.previous_literal = range.start + decoder.decode_uniform(range.end - range.start)?;
        self.append_code_point(self.previous_literal)
    }

    fn append_code_point(&mut self, code_point: u32) -> Result<(), DecompressError> {
        let character = char::from_u32(code_point).ok_or(DecompressError::InvalidCode)?;
        self.text.push(character);
        Ok(())
    }

    fn append_block(
        &mut self,
        block: &Block,
        decoder: &mut Decoder,
    ) -> Result<(), DecompressError> {
        for _ in 0..block.length {
            let value = decoder.decode_uniform(block.digits.len() as u32)?;
            self.text.push(block.digits[value as usize].into());
        }
        Ok(())
    }
}
