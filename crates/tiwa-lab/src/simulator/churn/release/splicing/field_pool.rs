//! Replaces any field of a serializable value with an observed value of the same name and type.
//!
//! It works on the JSON form, so it covers new messages and fields without a change.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::simulator::SeededRng;

const MAX_VALUES_PER_FIELD: usize = 32;
const MAX_SPLICE_ATTEMPTS: usize = 4;

/// The nearest field or variant name, the JSON type, and the length of a string.
type FieldKey = (String, &'static str, usize);

#[derive(Default)]
pub(super) struct FieldPool(BTreeMap<FieldKey, Vec<Value>>);

impl FieldPool {
    /// Adds every field of `message`. A message with a map that JSON cannot express is skipped.
    pub fn insert_fields(&mut self, message: &impl Serialize, rng: &mut SeededRng) {
        let Ok(root) = serde_json::to_value(message) else { return };
        for (key, _, value) in list_fields(&root) {
            let values = self.0.entry(key).or_default();
            if !values.contains(value) {
                if values.len() == MAX_VALUES_PER_FIELD {
                    values.swap_remove(rng.random_range(0..MAX_VALUES_PER_FIELD));
                }
                values.push(value.clone());
            }
        }
    }

    /// Returns `message` with one field replaced, or `None` if no attempt gave another valid `T`.
    pub fn splice_field<T: Serialize + DeserializeOwned>(
        &self,
        message: &T,
        rng: &mut SeededRng,
    ) -> Option<T> {
        let root = serde_json::to_value(message).ok()?;
        let fields = list_fields(&root);
        (0..MAX_SPLICE_ATTEMPTS).find_map(|_| {
            let (key, pointer, original) = fields.choose(rng)?;
            let replacement = self.0.get(key)?.choose(rng).filter(|value| value != original)?;
            let mut spliced = root.clone();
            *spliced.pointer_mut(pointer)? = replacement.clone();
            serde_json::from_value(spliced).ok()
        })
    }
}

/// Lists each node of `root` with its JSON pointer. An array of numbers is one field.
fn list_fields(root: &Value) -> Vec<(FieldKey, String, &Value)> {
    let (mut fields, mut stack) = (Vec::new(), vec![("", String::new(), root)]);
    while let Some((name, pointer, value)) = stack.pop() {
        let (type_name, length) = match value {
            Value::Object(entries) => {
                for (key, child) in entries {
                    stack.push((key, format!("{pointer}/{key}"), child));
                }
                ("object", 0)
            }
            Value::Array(items) => {
                for (index, item) in items.iter().enumerate().filter(|(_, item)| !item.is_number())
                {
                    stack.push((name, format!("{pointer}/{index}"), item));
                }
                ("array", 0)
            }
            Value::Null => ("object", 0),
            Value::String(text) => ("string", text.len()),
            Value::Bool(_) | Value::Number(_) => ("scalar", 0),
        };
        fields.push(((name.to_owned(), type_name, length), pointer, value));
    }
    fields
}
