//! Bounds the memory that the lists and maps of one decoded message occupy.
//!
//! An element of a few encoded bytes can occupy hundreds, so the length of a large message is not
//! a sufficient bound.

use std::{cell::Cell, fmt};

use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Most that the elements of one value's lists and maps may occupy together.
pub const MAX_ELEMENT_BYTES: usize = 128 << 20;

/// For `#[serde(deserialize_with)]`. Fails once the elements exceed [`MAX_ELEMENT_BYTES`].
pub fn deserialize_within_limit<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    T::deserialize(Metered(deserializer, &Budget(Cell::new(MAX_ELEMENT_BYTES))))
}

/// The remaining bytes.
struct Budget(Cell<usize>);

/// Wraps each of serde's roles, so that nested values share one budget. `CHARGES` is false for the
/// fields of tuples and structs, which are part of the size of their parent.
struct Metered<'a, T, const CHARGES: bool = false>(T, &'a Budget);

impl Budget {
    fn meter<T>(&self, inner: T) -> Metered<'_, T> {
        Metered(inner, self)
    }

    fn charge_element<T, E: Error>(&self, element: T) -> Result<T, E> {
        let remaining_bytes = self.0.get().checked_sub(size_of::<T>());
        self.0.set(remaining_bytes.ok_or_else(|| E::custom("the value exceeds the memory limit"))?);
        Ok(element)
    }
}

/// `$wrap` is applied to the visitor and the budget.
macro_rules! forward_methods {
    ($wrap:expr; $($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, D::Error> {
            self.0.$method($($name,)* $wrap(visitor, self.1))
        }
    )*};
}

fn keep_visitor<V>(visitor: V, _: &Budget) -> V {
    visitor
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    forward_methods! {
        keep_visitor;
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf()
        deserialize_unit() deserialize_unit_struct(name: &'static str)
    }

    forward_methods! {
        Metered::<_, false>;
        deserialize_option()
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    forward_methods! { Metered::<_, true>; deserialize_seq() deserialize_map() }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>, const CHARGES: bool> Visitor<'de> for Metered<'_, V, CHARGES> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(formatter)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.0.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, inner: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(self.1.meter(inner))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<V::Value, D::Error> {
        self.0.visit_newtype_struct(self.1.meter(inner))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Metered::<_, CHARGES>(access, self.1))
    }

    fn visit_map<A: MapAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(self.1.meter(access))
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.0.visit_enum(self.1.meter(access))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, inner: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(self.1.meter(inner))
    }
}

impl<'de, A: SeqAccess<'de>, const CHARGES: bool> SeqAccess<'de> for Metered<'_, A, CHARGES> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        match self.0.next_element_seed(self.1.meter(seed))? {
            Some(element) if CHARGES => self.1.charge_element(element).map(Some),
            element => Ok(element),
        }
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(self.1.meter(seed))?.map(|key| self.1.charge_element(key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.1.charge_element(self.0.next_value_seed(self.1.meter(seed))?)
    }
}

impl<'de, 'a, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(seed).map(|(tag, variant)| (tag, self.1.meter(variant)))
    }
}

impl<'de, D: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, D> {
    type Error = D::Error;

    forward_methods! {
        Metered::<_, false>;
        tuple_variant(length: usize) struct_variant(fields: &'static [&'static str])
    }

    fn unit_variant(self) -> Result<(), D::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, D::Error> {
        self.0.newtype_variant_seed(self.1.meter(seed))
    }
}
