//! Limits on the shape of a JSON request. They are checked before it is parsed, because a parsed
//! value can take many times the memory of its text.

use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::error::Category;

/// The longest string or member name outside `content`.
const MAX_STRING_BYTES: usize = 64 * 1024;
/// The longest array outside `content`. It does not apply to members named `*_ids`, whose parsed
/// form is smaller than their text.
const MAX_ARRAY_LENGTH: usize = 1000;

/// Returns a message if `body` exceeds a limit. Syntax errors are left to the parser.
pub(super) fn check_json_limits(body: &[u8]) -> Result<(), String> {
    let member = Member { name: "the body" };
    match member.deserialize(&mut serde_json::Deserializer::from_slice(body)) {
        Err(error) if error.classify() == Category::Data => Err(error.to_string()),
        _ => Ok(()),
    }
}

/// Checks the value of the member `name`, and keeps nothing.
#[derive(Clone, Copy)]
struct Member<'a> {
    name: &'a str,
}

impl<'de> DeserializeSeed<'de> for Member<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        // Content stays text, and the node applies its own limits to it.
        if self.name == "content" {
            return deserializer.deserialize_ignored_any(IgnoredAny).map(drop);
        }
        deserializer.deserialize_any(self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($type:ty)?)),*) => {$(
        fn $method<E>(self $(, _: $type)?) -> Result<(), E> {
            Ok(())
        }
    )*};
}

impl<'de> Visitor<'de> for Member<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64)
    );

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        if text.len() > MAX_STRING_BYTES {
            return Err(E::custom(format_args!(
                "{} has a string of {} bytes, above the limit of {MAX_STRING_BYTES}",
                self.name,
                text.len()
            )));
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let mut length = 0;
        while elements.next_element_seed(self)?.is_some() {
            length += 1;
            if length > MAX_ARRAY_LENGTH && !self.name.ends_with("_ids") {
                return Err(de::Error::custom(format_args!(
                    "{} has more elements than the limit of {MAX_ARRAY_LENGTH}",
                    self.name
                )));
            }
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(name) = members.next_key::<String>()? {
            self.visit_str(&name)?;
            members.next_value_seed(Member { name: &name })?;
        }
        Ok(())
    }
}
