//! Parses the pages of a database that SQLite cannot traverse, by
//! <https://sqlite.org/fileformat.html>. Any byte may be wrong, so the caller verifies each row.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
};

use tiwa_protocol::register::StoreError;

use crate::{
    damaged_file::DamagedFile,
    database::SUMMARY_PAGE,
    summary::Summary,
    table::{RowId, Salt},
    wal_reader::{Frame, WalReader},
};

/// Counted from 1.
pub type PageNumber = u32;

pub const PAGE_BYTES: usize = 4096;
const INDEX_INTERIOR_TYPE: u8 = 2;
const INDEX_LEAF_TYPE: u8 = 10;
const TABLE_INTERIOR_TYPE: u8 = 5;
const TABLE_LEAF_TYPE: u8 = 13;
const LEAF_HEADER_BYTES: usize = 8;
const POINTER_BYTES: usize = size_of::<PageNumber>();
const INTERIOR_HEADER_BYTES: usize = LEAF_HEADER_BYTES + POINTER_BYTES;
/// The limits on the part of a payload that its leaf holds.
const MAX_LOCAL_BYTES: usize = PAGE_BYTES - 35;
const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
const FREELIST_POINTER_OFFSET: usize = 32;
/// The payload length, row ID and record header that precede the summary in its cell.
const SUMMARY_OFFSET: usize = 4;

pub struct PageReader {
    database: DamagedFile,
    wal: WalReader,
    /// Oldest first.
    committed_frames: Vec<Frame>,
    latest_frames: BTreeMap<PageNumber, Frame>,
}

#[derive(Clone, Copy)]
pub struct PageVersion {
    pub number: PageNumber,
    /// `None` for the version in the database file.
    pub frame: Option<Frame>,
    pub is_latest: bool,
}

/// An unverified row of `records` or `pieces`.
pub struct RawRow {
    pub row_id: RowId,
    pub key: Vec<u8>,
    pub salt: Salt,
    pub value: Vec<u8>,
    pub overflow_pages: BTreeSet<PageNumber>,
}

/// The part of a row that its leaf holds.
struct LeafCell {
    row: RawRow,
    value_bytes: usize,
    first_overflow_page: PageNumber,
}

impl PageReader {
    /// At least `min_commit_count` commits of the database were durable.
    pub fn open(
        [database_path, wal_path]: &[PathBuf; 2],
        min_commit_count: u64,
    ) -> Result<Self, StoreError> {
        let database = DamagedFile::probe_blocks(database_path)?;
        let wal = WalReader::open(wal_path)?;
        let summary_page = database.read_range(get_page_offsets(SUMMARY_PAGE))?;
        let checkpointed_count =
            summary_page.as_deref().and_then(parse_summary).map_or(0, |it| it.commit_count);
        let mut committed_frames =
            wal.list_committed_frames(checkpointed_count, min_commit_count).to_vec();
        committed_frames.retain(|frame| frame.page_number > 0);
        let latest_frames = committed_frames.iter().map(|it| (it.page_number, *it)).collect();
        Ok(Self { database, wal, committed_frames, latest_frames })
    }

    pub fn get_wal_bytes(&self) -> u64 {
        self.wal.file.length
    }

    /// Frees the space of the WAL, at the cost of the older versions of its pages.
    pub fn checkpoint_wal(self) -> Result<(), StoreError> {
        if !self.database.is_modifiable() || !self.wal.file.is_modifiable() {
            return Ok(());
        }
        // A damaged page number must not extend the file by terabytes.
        let max_bytes = self.database.length + self.get_wal_bytes();
        let frames = self.latest_frames.values().copied();
        let frames = frames.filter(|frame| get_page_offsets(frame.page_number).end <= max_bytes);
        self.wal.move_frames(frames, &self.database)
    }

    /// Iterates over the pages of the database file, and then over the frames from the newest.
    pub fn iter_page_versions(&self) -> impl Iterator<Item = PageVersion> {
        let page_count = (self.database.length / PAGE_BYTES as u64) as PageNumber;
        let frames = self.committed_frames.iter().rev().map(|it| (it.page_number, Some(*it)));
        (1..=page_count).map(|number| (number, None)).chain(frames).map(|(number, frame)| {
            let latest_offset = self.latest_frames.get(&number).map(|latest| latest.offset);
            PageVersion { number, frame, is_latest: latest_offset == frame.map(|it| it.offset) }
        })
    }

    /// A lost page reads as zeros.
    pub fn read_version(&self, version: PageVersion) -> Result<Vec<u8>, StoreError> {
        let page = match &version.frame {
            _ if version.number == 0 => None,
            Some(frame) => self.wal.read_page(frame)?,
            None => self.database.read_range(get_page_offsets(version.number))?,
        };
        Ok(page.unwrap_or_else(|| vec![0; PAGE_BYTES]))
    }

    /// Reads the latest version of page `number`.
    pub fn read_page(&self, number: PageNumber) -> Result<Vec<u8>, StoreError> {
        let frame = self.latest_frames.get(&number).copied();
        self.read_version(PageVersion { number, frame, is_latest: true })
    }

    pub fn read_summary(&self) -> Result<Option<Summary>, StoreError> {
        Ok(parse_summary(&self.read_page(SUMMARY_PAGE)?))
    }

    /// Lists the pages that are still reachable from the root of a table or an index.
    pub fn list_tree_pages(&self, root: PageNumber) -> Result<BTreeSet<PageNumber>, StoreError> {
        let (mut visited, mut pending) = (BTreeSet::from([root]), vec![root]);
        while let Some(number) = pending.pop() {
            let page = self.read_page(number)?;
            if matches!(page[0], TABLE_INTERIOR_TYPE | INDEX_INTERIOR_TYPE) {
                let cells = iter_cells(&page, INTERIOR_HEADER_BYTES);
                let children = cells.chain([&page[LEAF_HEADER_BYTES..]]).map(decode_u32);
                pending.extend(children.filter(|&child| visited.insert(child)));
            }
        }
        Ok(visited)
    }

    /// Lists the leaves of the freelist, which keep their earlier content.
    pub fn list_free_pages(&self) -> Result<BTreeSet<PageNumber>, StoreError> {
        let (mut trunks, mut leaves) = (BTreeSet::new(), BTreeSet::new());
        let mut trunk = decode_u32(&self.read_page(1)?[FREELIST_POINTER_OFFSET..]);
        while trunks.insert(trunk) {
            let page = self.read_page(trunk)?;
            let fields: Vec<_> = page.chunks(POINTER_BYTES).map(decode_u32).collect();
            leaves.extend(fields[2..].get(..fields[1] as usize).unwrap_or_default());
            trunk = fields[0];
        }
        Ok(leaves)
    }

    /// Returns the rows in `version` whose key and ID pass `is_selected`.
    pub fn read_rows(
        &self,
        version: PageVersion,
        is_selected: impl Fn(&[u8], RowId) -> bool,
    ) -> Result<Vec<RawRow>, StoreError> {
        let (page, mut rows) = (self.read_version(version)?, Vec::new());
        for cell in iter_leaf_cells(&page).filter(|it| is_selected(&it.row.key, it.row.row_id)) {
            let LeafCell { mut row, value_bytes, first_overflow_page: mut next } = cell;
            while row.value.len() < value_bytes && row.overflow_pages.insert(next) {
                let overflow = self.read_page(next)?;
                next = decode_u32(&overflow);
                row.value.extend(&overflow[POINTER_BYTES..]);
            }
            row.value.truncate(value_bytes);
            rows.push(row);
        }
        Ok(rows)
    }

    /// Frees the disk space of `numbers`, whose latest rows must be durable elsewhere. A page that
    /// the WAL supersedes stays, because its older version may supply other rows.
    pub fn deallocate_pages(&self, numbers: BTreeSet<PageNumber>) {
        let mut numbers: Vec<_> = numbers.range(1..).copied().collect();
        numbers.retain(|number| !self.latest_frames.contains_key(number));
        for run in numbers.chunk_by(|previous, next| previous + 1 == *next) {
            let [first, last] = [run[0], run[run.len() - 1]].map(get_page_offsets);
            self.database.deallocate_range(first.start..last.end);
        }
    }
}

pub fn get_page_offsets(number: PageNumber) -> Range<u64> {
    let end = u64::from(number) * PAGE_BYTES as u64;
    end - PAGE_BYTES as u64..end
}

pub fn parse_summary(page: &[u8]) -> Option<Summary> {
    let cell = iter_cells(page, LEAF_HEADER_BYTES).next()?;
    Summary::from_bytes(cell.get(SUMMARY_OFFSET..SUMMARY_OFFSET + Summary::ENCODED_BYTES)?)
}

/// Returns the unverified `(key, row ID)` pairs in a table's leaf or in any page of an index.
pub fn parse_entries(page: &[u8]) -> Vec<(Vec<u8>, RowId)> {
    match page[0] {
        INDEX_LEAF_TYPE => {
            iter_cells(page, LEAF_HEADER_BYTES).filter_map(parse_index_cell).collect()
        }
        INDEX_INTERIOR_TYPE => iter_cells(page, INTERIOR_HEADER_BYTES)
            .filter_map(|cell| parse_index_cell(cell.get(POINTER_BYTES..)?))
            .collect(),
        _ => iter_leaf_cells(page).map(|cell| (cell.row.key, cell.row.row_id)).collect(),
    }
}

/// A key is too short to overflow.
fn parse_index_cell(mut cell: &[u8]) -> Option<(Vec<u8>, RowId)> {
    let [_payload_bytes, _header_bytes, key_type, id_type] =
        [(); 4].map(|()| take_varint(&mut cell));
    let (key, remainder) = cell.split_at_checked(get_blob_bytes(key_type?)?)?;
    let id_bytes = match id_type? {
        byte_count @ 1..=4 => byte_count as usize,
        5 => 6,
        6 => 8,
        _ => return None,
    };
    let (&first_byte, other_bytes) = remainder.get(..id_bytes)?.split_first()?;
    let append_byte = |row_id: RowId, &byte: &u8| row_id << 8 | RowId::from(byte);
    Some((key.to_vec(), other_bytes.iter().fold(first_byte.cast_signed().into(), append_byte)))
}

fn get_blob_bytes(serial_type: u64) -> Option<usize> {
    usize::try_from(serial_type.checked_sub(12)? / 2).ok()
}

/// Yields nothing unless `page` is the leaf of a table.
fn iter_leaf_cells(page: &[u8]) -> impl Iterator<Item = LeafCell> {
    let cells = iter_cells(page, LEAF_HEADER_BYTES).take_while(|_| page[0] == TABLE_LEAF_TYPE);
    cells.filter_map(parse_leaf_cell)
}

/// Iterates over the bytes from the start of each cell to the end of `page`.
fn iter_cells(page: &[u8], header_bytes: usize) -> impl Iterator<Item = &[u8]> {
    let cell_count = u16::from_be_bytes([page[3], page[4]]);
    let pointers = page[header_bytes..].as_chunks().0.iter().take(cell_count.into());
    pointers.filter_map(|&pointer| page.get(usize::from(u16::from_be_bytes(pointer))..))
}

/// The key and the salt are shorter than [`MIN_LOCAL_BYTES`], so only the value overflows.
fn parse_leaf_cell(mut cell: &[u8]) -> Option<LeafCell> {
    let payload_bytes = usize::try_from(take_varint(&mut cell)?).ok()?;
    let row_id = take_varint(&mut cell)?.cast_signed();
    let (mut payload, trailer) = cell.split_at_checked(compute_local_bytes(payload_bytes))?;
    let [_header_bytes, _id_type, key_type, _salt_type, value_type] =
        [(); 5].map(|()| take_varint(&mut payload));
    let (key, remainder) = payload.split_at_checked(get_blob_bytes(key_type?)?)?;
    let (&salt, value) = remainder.split_first_chunk()?;
    let (key, value) = (key.to_vec(), value.to_vec());
    Some(LeafCell {
        row: RawRow { row_id, key, salt, value, overflow_pages: BTreeSet::new() },
        value_bytes: get_blob_bytes(value_type?)?.min(payload_bytes),
        first_overflow_page: decode_u32(trailer),
    })
}

fn compute_local_bytes(payload_bytes: usize) -> usize {
    if payload_bytes <= MAX_LOCAL_BYTES {
        return payload_bytes;
    }
    match MIN_LOCAL_BYTES + (payload_bytes - MIN_LOCAL_BYTES) % (PAGE_BYTES - POINTER_BYTES) {
        local_bytes @ ..=MAX_LOCAL_BYTES => local_bytes,
        _ => MIN_LOCAL_BYTES,
    }
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

/// Returns 0 if `bytes` is too short.
pub fn decode_u32(bytes: &[u8]) -> u32 {
    bytes.first_chunk().copied().map_or(0, u32::from_be_bytes)
}
