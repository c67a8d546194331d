//! Messages and I/O-free state machines for Tiwa peers and clients.
