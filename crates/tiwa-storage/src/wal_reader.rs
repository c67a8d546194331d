//! Finds the frames of a damaged WAL. Unlike SQLite, it continues after a wrong checksum.

use std::{collections::BTreeMap, path::Path};

use tiwa_protocol::register::StoreError;

use crate::{
    damaged_file::DamagedFile,
    database::SUMMARY_PAGE,
    page_reader::{PAGE_BYTES, PageNumber, decode_u32, get_page_offsets, parse_summary},
};

const HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const FRAME_BYTES: u64 = FRAME_HEADER_BYTES + PAGE_BYTES as u64;
const COMMIT_FIELD_OFFSET: usize = 4;
const SALT_OFFSET: usize = 8;
/// Marks a frame that is lost or discarded.
const ZERO_SALT: [u8; 8] = [0; 8];

pub struct WalReader {
    pub file: DamagedFile,
    /// Every frame with a readable header, oldest first up to the end of the current salt.
    frames: Vec<Frame>,
}

/// One version of a page.
#[derive(Clone, Copy)]
pub struct Frame {
    pub page_number: PageNumber,
    pub offset: u64,
    is_commit: bool,
    salt: [u8; 8],
    /// Set if the page holds an intact summary.
    commit_count: Option<u64>,
}

impl WalReader {
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let mut reader = Self { file: DamagedFile::probe_blocks(path)?, frames: Vec::new() };
        for frame_index in 0..reader.file.length.saturating_sub(HEADER_BYTES) / FRAME_BYTES {
            let offset = HEADER_BYTES + frame_index * FRAME_BYTES;
            if let Some(header) = reader.file.read_range(offset..offset + FRAME_HEADER_BYTES)?
                && let Some(&salt) = header[SALT_OFFSET..].first_chunk()
                && salt != ZERO_SALT
            {
                let page_number = decode_u32(&header);
                let is_commit = decode_u32(&header[COMMIT_FIELD_OFFSET..]) != 0;
                let mut frame = Frame { page_number, offset, is_commit, salt, commit_count: None };
                if page_number == SUMMARY_PAGE {
                    let summary = reader.read_page(&frame)?.as_deref().and_then(parse_summary);
                    frame.commit_count = summary.map(|summary| summary.commit_count);
                }
                reader.frames.push(frame);
            }
        }
        Ok(reader)
    }

    /// Returns a number of commits that were durable. A commit starts only after its predecessor's
    /// sync, so only the last one can be torn.
    pub fn get_min_commit_count(&self) -> u64 {
        find_commit_count(&self.frames).map_or(0, |count| count.saturating_sub(1))
    }

    /// Lists the committed frames, oldest first. The database file has `checkpointed_count` commits,
    /// and at least `min_commit_count` were durable.
    pub fn list_committed_frames(
        &self,
        checkpointed_count: u64,
        min_commit_count: u64,
    ) -> &[Frame] {
        // The frames since the last checkpoint overwrite the start of the file, with a new salt.
        let first_pair = self.frames.windows(2).find(|pair| pair[0].salt == pair[1].salt);
        let salt = first_pair.unwrap_or(&self.frames).first().map(|frame| frame.salt);
        let current = truncate_after_last(&self.frames, |frame| Some(frame.salt) == salt);
        let committed = truncate_after_last(current, |frame| frame.is_commit);
        let commit_count = find_commit_count(committed);
        if commit_count.is_some_and(|count| count < checkpointed_count) {
            // Only frames from before the last checkpoint are left.
            &[]
        } else if commit_count.unwrap_or(checkpointed_count)
            < min_commit_count.max(self.get_min_commit_count())
        {
            // The frame that marks the last commit is lost.
            current
        } else {
            committed
        }
    }

    pub fn read_page(&self, frame: &Frame) -> Result<Option<Vec<u8>>, StoreError> {
        self.file.read_range(frame.offset + FRAME_HEADER_BYTES..frame.offset + FRAME_BYTES)
    }

    /// Moves `latest_frames` into `database`, and empties the WAL. Each frame's space is freed
    /// before the next is written, so this needs only a few free blocks.
    ///
    /// After a crash, each page's latest version is either its only frame or in `database`.
    pub fn move_frames(
        &self,
        latest_frames: impl Iterator<Item = Frame>,
        database: &DamagedFile,
    ) -> Result<(), StoreError> {
        let latest_frames: BTreeMap<_, _> = latest_frames.map(|it| (it.offset, it)).collect();
        for frame in self.frames.iter().filter(|it| !latest_frames.contains_key(&it.offset)) {
            self.discard_frame(frame)?;
        }
        self.file.sync_data()?;
        let mut gap_start = HEADER_BYTES;
        for &offset in latest_frames.keys().chain([&self.file.length]) {
            self.file.deallocate_range(gap_start.min(offset)..offset);
            gap_start = offset + FRAME_BYTES;
        }
        for frame in latest_frames.values() {
            if let Some(page) = self.read_page(frame)? {
                database.write_bytes(get_page_offsets(frame.page_number).start, &page)?;
                database.sync_data()?;
            }
            self.discard_frame(frame)?;
            self.file.sync_data()?;
            self.file.deallocate_range(0..frame.offset + FRAME_BYTES);
        }
        self.file.truncate_to_empty()
    }

    fn discard_frame(&self, frame: &Frame) -> Result<(), StoreError> {
        self.file.write_bytes(frame.offset + SALT_OFFSET as u64, &ZERO_SALT)
    }
}

fn find_commit_count(frames: &[Frame]) -> Option<u64> {
    frames.iter().filter_map(|frame| frame.commit_count).max()
}

fn truncate_after_last(frames: &[Frame], predicate: impl Fn(&Frame) -> bool) -> &[Frame] {
    &frames[..frames.iter().rposition(predicate).map_or(0, |index| index + 1)]
}
