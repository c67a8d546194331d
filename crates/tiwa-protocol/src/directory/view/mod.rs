//! A client's compact view of the directory, and its transfer.
//!
//! A *compact* [`super::Directory`] has the peers and the extension tables, but no shard table. It
//! computes a committee from the peers' placement seeds, the shard's certified *summary* and, for the
//! shards that have one, a certified *skip mask* or *exception*. See `journal/compact-view.md`.

#[doc(hidden)]
pub mod churn_model;
mod column;
mod committees;
mod download;
mod extension_rows;
#[cfg(test)]
mod measurements;
mod omitted_tables;
mod peer_rows;
mod row_batch;
mod shard_array;
mod skip_mask;
mod summary;
#[cfg(test)]
mod tests;
mod transfer;

pub use download::{ViewDownload, ViewPartError};
pub(super) use extension_rows::PACKED_TABLES;
pub(super) use row_batch::RowBatch;
pub(super) use summary::{ShardSummaries, ShardSummary};
pub use transfer::{MAX_VIEW_REQUEST_COUNT, SNAPSHOT_BYTES_PER_S, ViewBase, ViewPart, ViewRequest};
