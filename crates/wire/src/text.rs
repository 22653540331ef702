//! Fields that people write in one way, and that the binary formats keep in another.

/// An Ethernet address, written `02:00:00:00:00:01`.
pub mod mac {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(mac: &[u8; 6], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            mac.map(|byte| format!("{byte:02x}")).join(":").serialize(serializer)
        } else {
            mac.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 6], D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer);
        }
        let text = String::deserialize(deserializer)?;
        let bytes: Option<Vec<u8>> = text.split(':').map(|byte| u8::from_str_radix(byte, 16).ok()).collect();
        let mac = bytes.and_then(|bytes| bytes.try_into().ok());
        mac.ok_or_else(|| D::Error::custom("write a MAC address like 02:00:00:00:00:01"))
    }
}

/// A random number that names something. JSON's numbers have too few bits for it.
pub mod hex {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&format_args!("{number:016x}"))
        } else {
            number.to_be_bytes().serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        if deserializer.is_human_readable() {
            u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(u64::from_be_bytes)
        }
    }
}

/// Writes a size so that it reads back the same. `ByteSize` by itself rounds to one decimal.
pub fn exact_size<S: serde::Serializer>(size: &bytesize::ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() && size.0.is_multiple_of(bytesize::MIB) {
        serializer.collect_str(&format_args!("{}MiB", size.0 / bytesize::MIB))
    } else {
        serializer.serialize_u64(size.0)
    }
}

/// A key that older files have, and that no longer does anything. It is read, and never written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Obsolete;

impl<'de> serde::Deserialize<'de> for Obsolete {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            serde::de::IgnoredAny::deserialize(deserializer)?;
        }
        Ok(Self)
    }
}
