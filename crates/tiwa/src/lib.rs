//! A cluster of Tiwa peer processes on one machine.

pub mod cluster;
