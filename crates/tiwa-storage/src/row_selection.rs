//! Decides which of a damaged database's versions of a row is the latest.
//!
//! A table's leaves and its key index both list `(key, row ID)` pairs, and so do their older
//! versions in the WAL and in the database file. The newest page that lists a key names its row,
//! and any page may supply that row.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::hash::hash_value;
use tiwa_protocol::register::StoreError;

use crate::{
    database::{INDEX_ROOT_PAGES, PIECES_ROOT_PAGE, RECORDS_ROOT_PAGE},
    page_reader::{PageReader, PageVersion, parse_entries},
    summary::{Summary, TableDigest},
    table::RowId,
};

/// How reliably a page lists the latest rows, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// A page of the database file that the WAL supersedes, or that no root leads to.
    Unreachable,
    Reachable,
    /// A frame at this offset of the WAL.
    Logged(u64),
    /// A page of a table that matches its digest.
    Verified,
}

/// Keys are hashed, because a store can have millions.
#[derive(Default)]
pub struct RowSelection {
    ranks: BTreeMap<(u64, RowId), Rank>,
    /// The keys in the latest version of any page. The other keys were deleted.
    current_keys: BTreeSet<u64>,
}

impl RowSelection {
    /// Scans `source`, whose last commit had the `expected` summary.
    pub fn load(source: &PageReader, expected: Option<Summary>) -> Result<Self, StoreError> {
        let (mut selection, mut reachable_pages) = (Self::default(), BTreeSet::new());
        for root in INDEX_ROOT_PAGES {
            reachable_pages.extend(source.list_tree_pages(root)?);
        }
        for (root, expected_digest) in [
            (RECORDS_ROOT_PAGE, expected.map(|summary| summary.records)),
            (PIECES_ROOT_PAGE, expected.map(|summary| summary.pieces)),
        ] {
            let (pages, mut digest) = (source.list_tree_pages(root)?, TableDigest::default());
            for &number in &pages {
                for (key, row_id) in parse_entries(&source.read_page(number)?) {
                    digest.add_row(&key, row_id);
                }
            }
            for &number in pages.iter().filter(|_| Some(digest) == expected_digest) {
                selection.add_page(&source.read_page(number)?, Rank::Verified, true);
            }
            reachable_pages.extend(pages);
        }
        // Erasing a configuration leaves stale records in free pages.
        let stale_pages = &source.list_free_pages()? - &reachable_pages;
        for version in source.iter_page_versions() {
            let PageVersion { number, frame, is_latest } = version;
            let rank = match frame {
                Some(frame) => Rank::Logged(frame.offset),
                None if stale_pages.contains(&number) => continue,
                None if is_latest && reachable_pages.contains(&number) => Rank::Reachable,
                None => Rank::Unreachable,
            };
            selection.add_page(&source.read_version(version)?, rank, is_latest);
        }
        Ok(selection)
    }

    pub fn is_selected(&self, key: &[u8], row_id: RowId) -> bool {
        let key_hash = hash_key(key);
        let rows = self.ranks.range((key_hash, RowId::MIN)..=(key_hash, RowId::MAX));
        self.current_keys.contains(&key_hash)
            && self.ranks.get(&(key_hash, row_id)) == rows.map(|(_, rank)| rank).max()
    }

    fn add_page(&mut self, page: &[u8], rank: Rank, is_latest: bool) {
        for (key, row_id) in parse_entries(page) {
            let key_hash = hash_key(&key);
            let highest_rank = self.ranks.entry((key_hash, row_id)).or_insert(rank);
            *highest_rank = rank.max(*highest_rank);
            self.current_keys.extend(is_latest.then_some(key_hash));
        }
    }
}

fn hash_key(key: &[u8]) -> u64 {
    hash_value("tiwa/1/store-recovery-key", key).to_u64()
}
