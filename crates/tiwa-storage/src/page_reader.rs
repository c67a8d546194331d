//! Parses the pages of a database that SQLite cannot traverse, by
//! <https://sqlite.org/fileformat.html>. Any byte may be wrong, so the caller verifies each row.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use tiwa_protocol::register::StoreError;

use crate::{
    damaged_file::DamagedFile,
    table::{RowId, Salt},
};

/// Counted from 1.
pub type PageNumber = u32;

const PAGE_BYTES: usize = 4096;
const TABLE_INTERIOR_TYPE: u8 = 5;
const TABLE_LEAF_TYPE: u8 = 13;
const LEAF_HEADER_BYTES: usize = 8;
const POINTER_BYTES: usize = size_of::<PageNumber>();
/// The limits on the part of a payload that its leaf holds.
const MAX_LOCAL_BYTES: usize = PAGE_BYTES - 35;
const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
const FREELIST_POINTER_OFFSET: usize = 32;
const WAL_HEADER_BYTES: u64 = 32;
const WAL_HEADER_SALT_OFFSET: u64 = 16;
const FRAME_HEADER_BYTES: u64 = 24;
const FRAME_SALT_OFFSET: u64 = 8;
const FRAME_BYTES: u64 = FRAME_HEADER_BYTES + PAGE_BYTES as u64;

pub struct PageReader {
    database: DamagedFile,
    wal: DamagedFile,
    /// The offset in `wal` of each page's latest committed version.
    wal_offsets: BTreeMap<PageNumber, u64>,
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
    pub fn open([database_path, wal_path]: &[PathBuf; 2]) -> Result<Self, StoreError> {
        let database = DamagedFile::probe_blocks(database_path)?;
        let wal = DamagedFile::probe_blocks(wal_path)?;
        Ok(Self { database, wal_offsets: index_wal_frames(&wal)?, wal })
    }

    pub fn iter_page_numbers(&self) -> impl Iterator<Item = PageNumber> {
        let page_count = (self.database.length / PAGE_BYTES as u64) as PageNumber;
        let appended = self.wal_offsets.keys().copied().filter(move |&number| number > page_count);
        (1..=page_count).chain(appended)
    }

    /// A lost page reads as zeros.
    fn read_page(&self, number: PageNumber) -> Result<Vec<u8>, StoreError> {
        let page = match self.wal_offsets.get(&number) {
            _ if number == 0 => None,
            Some(&offset) => self.wal.read_range(offset..offset + PAGE_BYTES as u64)?,
            None => self.database.read_range(get_end_offset(number - 1)..get_end_offset(number))?,
        };
        Ok(page.unwrap_or_else(|| vec![0; PAGE_BYTES]))
    }

    /// Lists the pages that are still reachable from the root of a table.
    pub fn list_tree_pages(&self, root: PageNumber) -> Result<BTreeSet<PageNumber>, StoreError> {
        let (mut visited, mut pending) = (BTreeSet::from([root]), vec![root]);
        while let Some(number) = pending.pop() {
            let page = self.read_page(number)?;
            if page[0] == TABLE_INTERIOR_TYPE {
                let cells = iter_cells(&page, LEAF_HEADER_BYTES + POINTER_BYTES);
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

    /// Returns no row unless page `number` is the leaf of a table.
    pub fn read_rows(&self, number: PageNumber) -> Result<Vec<RawRow>, StoreError> {
        let (page, mut rows) = (self.read_page(number)?, Vec::new());
        if page[0] != TABLE_LEAF_TYPE {
            return Ok(rows);
        }
        for cell in iter_cells(&page, LEAF_HEADER_BYTES).filter_map(parse_leaf_cell) {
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

    /// Frees the pages of the database file that the WAL replaces.
    pub fn deallocate_superseded_pages(&self) {
        self.deallocate_pages(self.wal_offsets.keys().copied().collect());
    }

    /// Frees the disk space of `numbers`, whose rows must be durable elsewhere.
    pub fn deallocate_pages(&self, numbers: BTreeSet<PageNumber>) {
        let numbers: Vec<_> = numbers.range(1..).copied().collect();
        for run in numbers.chunk_by(|previous, next| previous + 1 == *next) {
            let (first, last) = (run[0], run[run.len() - 1]);
            self.database.deallocate_range(get_end_offset(first - 1)..get_end_offset(last));
        }
    }
}

/// Unlike SQLite, this continues after a frame with a wrong checksum.
fn index_wal_frames(wal: &DamagedFile) -> Result<BTreeMap<PageNumber, u64>, StoreError> {
    let read_salt = |offset| wal.read_range(offset..offset + 8);
    // Frames from before the last checkpoint have another salt. Every commit has a second frame,
    // which is in another block than the header.
    let current_salts = [
        read_salt(WAL_HEADER_SALT_OFFSET)?,
        read_salt(WAL_HEADER_BYTES + FRAME_BYTES + FRAME_SALT_OFFSET)?,
    ];
    let (mut committed, mut uncommitted) = (BTreeMap::new(), Vec::new());
    for frame_index in 0..wal.length.saturating_sub(WAL_HEADER_BYTES) / FRAME_BYTES {
        let offset = WAL_HEADER_BYTES + frame_index * FRAME_BYTES;
        if let Some(fields) = wal.read_range(offset..offset + FRAME_SALT_OFFSET)?
            && current_salts.contains(&read_salt(offset + FRAME_SALT_OFFSET)?)
        {
            uncommitted.push((decode_u32(&fields), offset + FRAME_HEADER_BYTES));
            let is_commit = decode_u32(&fields[POINTER_BYTES..]) != 0;
            if is_commit {
                committed.extend(uncommitted.drain(..));
            }
        }
    }
    Ok(committed)
}

fn get_end_offset(number: PageNumber) -> u64 {
    u64::from(number) * PAGE_BYTES as u64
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
    let get_blob_bytes = |serial_type: u64| usize::try_from(serial_type.checked_sub(12)? / 2).ok();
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
fn decode_u32(bytes: &[u8]) -> u32 {
    bytes.first_chunk().copied().map_or(0, u32::from_be_bytes)
}
