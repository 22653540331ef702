//! How a value becomes bytes. `docs/design/formats.md` says how a type may change.
//!
//! Messages and the log are *tagged*: MessagePack, with the name of every field and variant. A reader skips a field
//! that it does not know, and gives a missing one its `#[serde(default)]`. Datagrams and the few long lists, where
//! size matters more, have a [`fixed`] layout instead.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of every datagram, message, log entry and backup. It was the format up to format 7. Later formats
/// only add to that one, so they keep this byte.
pub const ENCODING: u8 = 7;

/// Far deeper than any of our types. It bounds the stack that skipping an unknown field can take.
const MAX_DEPTH: usize = 64;

/// Why bytes could not be read as a message or a log entry.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not one that this build reads")]
    Version(u8),
    #[error("malformed: {0}")]
    Malformed(String),
}

fn malformed(why: impl ToString) -> DecodeError {
    DecodeError::Malformed(why.to_string())
}

/// Encodes a message or a log entry, with tagged fields.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    append(value, &mut bytes);
    bytes
}

/// The same, at the end of `out`.
pub fn append<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    out.push(ENCODING);
    rmp_serde::encode::write_named(out, value).expect("our own types always serialize");
}

/// The inverse of [`encode`]. It refuses bytes that follow the value.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    use rmp_serde::decode::Error::InvalidMarkerRead;

    let mut reader = rmp_serde::Deserializer::from_read_ref(body(bytes)?);
    reader.set_max_depth(MAX_DEPTH);
    let value = T::deserialize(&mut reader).map_err(malformed)?;
    // This reads one byte, if there is one.
    match <() as serde::Deserialize>::deserialize(&mut reader) {
        Err(InvalidMarkerRead(_)) => Ok(value),
        _ => Err(malformed("more bytes follow the value")),
    }
}

fn body(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes {
        [ENCODING, body @ ..] => Ok(body),
        [other, ..] => Err(DecodeError::Version(*other)),
        [] => Err(malformed("there are no bytes")),
    }
}

/// Fields in the order of their declaration, with no tags (postcard). A type that is encoded this way never changes once
/// it has been released. A later format appends a second value to a datagram, or adds a list beside the old one.
///
/// `#[serde(with = "fixed")]` puts such a value into one field of a tagged type.
pub mod fixed {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{DecodeError, ENCODING, body, malformed};

    pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
        let mut bytes = Vec::new();
        append(value, &mut bytes);
        bytes
    }

    pub fn append<T: Serialize>(value: &T, out: &mut Vec<u8>) {
        out.push(ENCODING);
        postcard::serialize_with_flavor(value, Appending(out)).expect("our own types always serialize");
    }

    /// Postcard's own writers call `memmove` for each integer, and a table has tens of thousands.
    struct Appending<'a>(&'a mut Vec<u8>);

    impl postcard::ser_flavors::Flavor for Appending<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            match *bytes {
                [only] => self.0.push(only),
                [low, high] => self.0.extend_from_slice(&[low, high]),
                _ => self.0.extend_from_slice(bytes),
            }
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    /// Ignores any bytes that follow the value.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
        take(bytes).map(|(value, _)| value)
    }

    /// The value, and the bytes that follow it.
    pub fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
        postcard::take_from_bytes(body(bytes)?).map_err(malformed)
    }

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode(value))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        decode(&serde_bytes::ByteBuf::deserialize(from)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Load { flows: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Idle,
        Load {
            #[serde(default)]
            tenants: Vec<u16>,
            flows: u32,
        },
    }

    #[test]
    fn two_builds_read_each_other_across_a_new_field_and_a_new_variant() {
        let new = encode(&New::Load { tenants: vec![1, 2], flows: 9 });
        assert_eq!(decode::<Old>(&new).unwrap(), Old::Load { flows: 9 });
        let old = encode(&Old::Load { flows: 9 });
        assert_eq!(decode::<New>(&old).unwrap(), New::Load { tenants: vec![], flows: 9 });
        assert!(decode::<Old>(&encode(&New::Idle)).unwrap_err().to_string().contains("Idle"));
    }

    #[test]
    fn a_fixed_layout_is_postcards_own() {
        let value =
            (Vec::from_iter((0..64).map(|bits| 1_u64 << bits)), ["", "a", "ab", "abc"], Some(-1.5_f32));
        assert_eq!(fixed::encode(&value)[1..], postcard::to_extend(&value, Vec::new()).unwrap());
    }

    #[test]
    fn a_value_that_is_cut_short_or_runs_on_is_refused() {
        let bytes = encode(&Old::Load { flows: 900 });
        assert!((0..bytes.len()).all(|length| decode::<Old>(&bytes[..length]).is_err()));
        assert!((0..=u8::MAX).all(|more| decode::<Old>(&[&bytes[..], &[more]].concat()).is_err()));
    }

    #[test]
    fn an_unknown_field_cannot_exhaust_the_stack() {
        let nested = [&[ENCODING][..], b"\x81\xa4Load\x81\xa1x", &[0x91; 1 << 20]].concat();
        assert!(decode::<Old>(&nested).is_err());
    }
}
