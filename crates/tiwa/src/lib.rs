//! The Tiwa command line and local cluster.
