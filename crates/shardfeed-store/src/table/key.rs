//! The stored form of a table's keys.

use std::borrow::Borrow;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{BlobId, DeviceId, GroupId, Hash, LogId, PeerKey, Topic, UserId};

use crate::LogKey;

/// A key of a [`Table`](super::Table). Its bytes are stored, so they never change.
pub trait TableKey: Sized + Borrow<Self::Borrowed> {
    /// The type that a lookup takes: `str` for `String`, `[u8]` for `Vec<u8>`, and otherwise `Self`.
    type Borrowed: ?Sized;

    /// Returns the stored form of `key`.
    fn encode_key(key: &Self::Borrowed) -> Vec<u8>;

    /// Reverses [`encode_key`](Self::encode_key).
    fn decode_key(bytes: &[u8]) -> Option<Self>;
}

/// A key of constant length, which can therefore be the first part of a pair.
pub trait FixedKey: TableKey<Borrowed = Self> {
    /// The length of the stored form.
    const BYTE_COUNT: usize;
}

/// A key by whose first part rows can be selected.
pub trait PrefixedKey: TableKey {
    /// The first part.
    type Prefix: TableKey;
}

/// The key of a table with one row.
impl TableKey for () {
    type Borrowed = Self;

    fn encode_key((): &Self) -> Vec<u8> {
        Vec::new()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        bytes.is_empty().then_some(())
    }
}

impl TableKey for Vec<u8> {
    type Borrowed = [u8];

    fn encode_key(key: &[u8]) -> Vec<u8> {
        key.to_vec()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        Some(bytes.to_vec())
    }
}

impl PrefixedKey for Vec<u8> {
    type Prefix = Self;
}

impl TableKey for String {
    type Borrowed = str;

    fn encode_key(key: &str) -> Vec<u8> {
        key.as_bytes().to_vec()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        Self::from_utf8(bytes.to_vec()).ok()
    }
}

impl TableKey for Topic {
    type Borrowed = Self;

    fn encode_key(key: &Self) -> Vec<u8> {
        encode_value(key)
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        decode_value(bytes).ok()
    }
}

/// `None` has no bytes.
impl<K: FixedKey> TableKey for Option<K> {
    type Borrowed = Self;

    fn encode_key(key: &Self) -> Vec<u8> {
        key.as_ref().map(K::encode_key).unwrap_or_default()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [] => Some(None),
            _ => K::decode_key(bytes).map(Some),
        }
    }
}

impl<const N: usize> TableKey for [u8; N] {
    type Borrowed = Self;

    fn encode_key(key: &Self) -> Vec<u8> {
        key.to_vec()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok()
    }
}

impl<const N: usize> FixedKey for [u8; N] {
    const BYTE_COUNT: usize = N;
}

/// The concatenation of both parts. Nest pairs for more.
impl<P: FixedKey, R: TableKey> TableKey for (P, R) {
    type Borrowed = Self;

    fn encode_key((prefix, rest): &Self) -> Vec<u8> {
        [P::encode_key(prefix), R::encode_key(rest.borrow())].concat()
    }

    fn decode_key(bytes: &[u8]) -> Option<Self> {
        let (prefix, rest) = bytes.split_at_checked(P::BYTE_COUNT)?;
        Some((P::decode_key(prefix)?, R::decode_key(rest)?))
    }
}

impl<P: FixedKey, R: FixedKey> FixedKey for (P, R) {
    const BYTE_COUNT: usize = P::BYTE_COUNT + R::BYTE_COUNT;
}

impl<P: FixedKey, R: TableKey> PrefixedKey for (P, R) {
    type Prefix = P;
}

macro_rules! implement_fixed_keys {
    ($($type:ty),+; $key:ident => $encode:expr, $bytes:ident => $decode:expr) => {$(
        impl TableKey for $type {
            type Borrowed = Self;

            fn encode_key($key: &Self) -> Vec<u8> {
                $encode.to_vec()
            }

            fn decode_key(bytes: &[u8]) -> Option<Self> {
                let $bytes = bytes.try_into().ok()?;
                Some($decode)
            }
        }

        impl FixedKey for $type {
            const BYTE_COUNT: usize = size_of::<Self>();
        }
    )+};
}

implement_fixed_keys!(BlobId, DeviceId, GroupId, Hash, LogId, PeerKey, UserId; id => id.0, bytes => Self(bytes));
// Big-endian, so that the rows are in numeric order.
implement_fixed_keys!(u8, u16, u32, u64; number => number.to_be_bytes(), bytes => Self::from_be_bytes(bytes));
implement_fixed_keys!(LogKey; key => key.0.to_be_bytes(), bytes => Self(i64::from_be_bytes(bytes)));

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;

    fn assert_stored_form<K: TableKey + PartialEq + Debug>(key: K, expected: &[u8]) {
        assert_eq!(K::encode_key(key.borrow()), expected);
        assert_eq!(K::decode_key(expected), Some(key));
    }

    #[test]
    fn keys_have_their_released_bytes() {
        assert_stored_form((), &[]);
        assert_stored_form(String::from("a:1"), b"a:1");
        assert_stored_form(None::<UserId>, &[]);
        assert_stored_form(Some(UserId([7; 32])), &[7; 32]);
        assert_stored_form(LogKey(258), &[0, 0, 0, 0, 0, 0, 1, 2]);
        assert_stored_form(([9], (258_u32, vec![3, 4])), &[9, 0, 0, 1, 2, 3, 4]);
        let topic = Topic::Group(GroupId([7; 32]));
        assert_stored_form(topic, &encode_value(&topic));
    }

    #[test]
    fn key_of_another_length_is_refused() {
        assert_eq!(<()>::decode_key(&[0]), None);
        assert_eq!(GroupId::decode_key(&[0; 33]), None);
        assert_eq!(<(GroupId, u8)>::decode_key(&[0; 31]), None);
    }
}
