//! The Tiwa peer daemon.
