//! A Tiwa peer's durable state.
