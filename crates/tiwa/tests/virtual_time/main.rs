//! The real vault, client and peer in one thread, on in-memory streams and in virtual time.
//!
//! TLS, the overlay, consensus and SQLite are real. QUIC, threads and the command line are not
//! covered. `scripts/run-seeded-test` seeds the random numbers that the code under test draws.

mod address_exposure;
mod branch_choice;
mod catalog_pages;
mod client_links;
mod cluster;
mod command_costs;
mod concurrent_uploads;
mod damaged_state;
mod datagram_network;
mod deleted_chunks;
mod device_links;
mod directory_copies;
mod directory_recovery;
mod downloads;
mod expulsion;
mod faulty_peers;
mod guard_outages;
mod incremental_model;
mod incremental_saves;
mod interrupted_uploads;
mod interruption;
mod known_issues;
mod link_status;
mod load;
mod locked_releases;
mod lost_catalog_end;
mod lost_shards;
mod moved_peers;
mod network;
mod new_names;
mod operator_branch;
mod optimistic_writes;
mod overload;
mod own_changes;
mod owner;
mod padded_links;
mod reclaiming;
mod relay_core;
mod relay_failures;
mod release_deadlines;
mod release_model;
mod release_outages;
mod release_timing;
mod removed_names;
mod restore;
mod returning_devices;
mod rollback;
mod rolled_back_releases;
mod stable_addresses;
mod stalled_guards;
mod store_recovery;
mod suspended_writer;
mod tokens;
