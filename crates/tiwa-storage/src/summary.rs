//! Digests of the store's rows, which reveal lost rows and lost commits.

use tiwa_crypto::hash::hash_value;

use crate::table::RowId;

/// An order-independent checksum of a table's `(key, row ID)` pairs.
///
/// It detects accidental damage only. Whoever can write the files can also read the keys.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TableDigest(u64);

impl TableDigest {
    pub fn add_row(&mut self, key: &[u8], row_id: RowId) {
        self.0 = self.0.wrapping_add(hash_entry(key, row_id));
    }

    pub fn remove_row(&mut self, key: &[u8], row_id: RowId) {
        self.0 = self.0.wrapping_sub(hash_entry(key, row_id));
    }
}

fn hash_entry(key: &[u8], row_id: RowId) -> u64 {
    hash_value("tiwa/1/store-entry", &(key, row_id)).to_u64()
}

/// The state of the store after a commit.
#[derive(Clone, Copy, Default)]
pub struct Summary {
    pub commit_count: u64,
    pub records: TableDigest,
    pub pieces: TableDigest,
}

impl Summary {
    pub const ENCODED_BYTES: usize = 32;

    pub fn to_bytes(self) -> Vec<u8> {
        let fields = [self.commit_count, self.records.0, self.pieces.0];
        let checksum = hash_value("tiwa/1/store-summary", &fields).to_u64();
        fields.into_iter().chain([checksum]).flat_map(u64::to_le_bytes).collect()
    }

    /// Returns `None` if `bytes` has the wrong length or checksum.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let [commit_count, records, pieces] =
            bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let summary =
            Self { commit_count, records: TableDigest(records), pieces: TableDigest(pieces) };
        (summary.to_bytes() == bytes).then_some(summary)
    }
}
