//! Volunteers and partner groups, who run the commands of their guides on separate machines.

mod founding;
mod hung_disk;
mod join_codes;
mod lifecycle;
mod machine;
mod manual;
mod monitoring_faults;
mod old_network;
mod peer_startup;
mod recovery;
mod tokens;
mod volunteer;
