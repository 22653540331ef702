//! Makes up values of any type, so that the golden files cover every field and variant without a list of them.
//!
//! Every option is `Some` and every list has one item. Numbers differ from their neighbours, so that two fields cannot
//! change places unseen. Each enum takes its variants in turn.

use std::collections::BTreeMap;

use serde::de::value::{Error, StrDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// Values of `T` that between them have every variant of every enum in it.
pub fn samples<T: DeserializeOwned>() -> Vec<T> {
    let mut sampler = Sampler::default();
    let sample = |turn| {
        let mut start = Sampler { turns: sampler.turns.clone(), is_new: turn == 0, ..Sampler::default() };
        loop {
            sampler = start.clone();
            match T::deserialize(&mut sampler) {
                Ok(value) => return sampler.is_new.then_some(value),
                // The last text was refused, so it is tried in the next spelling.
                Err(error) => {
                    let spelling = start.spellings.entry(sampler.texts).or_default();
                    *spelling += 1;
                    assert!(*spelling < SPELLINGS.len(), "no value can be made up: {error}");
                }
            }
        }
    };
    (0..5000).filter_map(sample).collect()
}

/// Some types are encoded as text, and accept only a duration, an address or a time. A number takes the place of the `#`.
const SPELLINGS: [&str; 3] = ["#s", "10.0.0.#", "2030-01-01T00:00:00.#Z"];

#[derive(Clone, Default)]
struct Sampler {
    number: u8,
    /// How many texts this value has had, and which of them need another spelling than the first.
    texts: usize,
    spellings: BTreeMap<usize, usize>,
    /// How many values each enum has had.
    turns: BTreeMap<(&'static str, &'static [&'static str]), usize>,
    /// Whether this value has a variant that no earlier one had.
    is_new: bool,
}

impl Sampler {
    /// Small enough for the length of a prefix.
    fn number(&mut self) -> u8 {
        self.number = self.number % 31 + 1;
        self.number
    }
}

/// The wider a type, the larger its values, so that narrowing one shows.
macro_rules! numbers {
    ($($deserialize:ident $visit:ident $kind:ty = $base:expr;)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($base + self.number() as $kind)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 = 0;
        deserialize_u16 visit_u16 u16 = 1 << 9;
        deserialize_u32 visit_u32 u32 = 1 << 17;
        deserialize_u64 visit_u64 u64 = 1 << 33;
        deserialize_u128 visit_u128 u128 = 1 << 65;
        deserialize_i32 visit_i32 i32 = -(1 << 17);
        deserialize_i64 visit_i64 i64 = -(1 << 33);
        deserialize_f32 visit_f32 f32 = 0.5;
        deserialize_f64 visit_f64 f64 = 0.5;
    }

    serde::forward_to_deserialize_any! { i8 i16 char str string identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.texts += 1;
        let spelling = SPELLINGS[self.spellings.get(&self.texts).copied().unwrap_or(0)];
        visitor.visit_string(spelling.replace('#', &self.number().to_string()))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number().is_multiple_of(2))
    }

    /// Bytes, which may have to be a list in the fixed layout. Its items have samples of their own.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(ferry_wire::fixed::encode(&Vec::<u8>::new()))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self, 1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let turns = self.turns.entry((name, variants)).or_default();
        let turn = std::mem::replace(turns, *turns + 1);
        self.is_new |= turn < variants.len();
        visitor.visit_enum(Variant(self, variants[turn % variants.len()]))
    }
}

/// So many more items.
struct Items<'a>(&'a mut Sampler, usize);

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

struct Variant<'a>(&'a mut Sampler, &'static str);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(StrDeserializer::new(self.1))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, length))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, fields.len()))
    }
}
