//! The JSON Lines file: a header, the operations, and a trailer that exposes truncation.

use std::io::{self, BufRead, BufWriter, Read, Write};

use serde::{Deserialize, Serialize};

use super::HistoryEntry;

const FORMAT_VERSION: u32 = 1;
/// A saved write, the longest entry, takes about 4 KiB.
const MAX_LINE_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<E> {
    TiwaHistory { format_version: u32 },
    Operation(E),
    End { operation_count: usize },
}

/// A history file is unreadable, malformed, truncated or empty.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct HistoryError {
    /// Counted from 1.
    pub line_number: usize,
    /// What is wrong with the line.
    pub reason: String,
}

/// Writes a complete history file. The entry at index `i` is on line `i + 2`.
pub fn write_history(output: impl Write, entries: &[HistoryEntry]) -> io::Result<()> {
    let mut output = BufWriter::new(output);
    let lines = [Line::TiwaHistory { format_version: FORMAT_VERSION }]
        .into_iter()
        .chain(entries.iter().map(Line::Operation))
        .chain([Line::End { operation_count: entries.len() }]);
    for line in lines {
        serde_json::to_writer(&mut output, &line)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}

/// Reads a complete history file that has at least one operation.
pub fn read_history(input: impl BufRead) -> Result<Vec<HistoryEntry>, HistoryError> {
    let mut parser = Parser { input, line_number: 0 };
    parser.parse_file().map_err(|reason| HistoryError { line_number: parser.line_number, reason })
}

struct Parser<R> {
    input: R,
    line_number: usize,
}

impl<R: BufRead> Parser<R> {
    fn parse_file(&mut self) -> Result<Vec<HistoryEntry>, String> {
        match self.parse_line()? {
            Some(Line::TiwaHistory { format_version: FORMAT_VERSION }) => {}
            Some(Line::TiwaHistory { format_version }) => {
                return Err(format!(
                    "format_version is {format_version}, but this tiwa-lab reads {FORMAT_VERSION}; \
                     use the tiwa-lab that wrote the file"
                ));
            }
            Some(_) => return Err("expected the `tiwa_history` header".to_owned()),
            None => return Err("the file is empty; record the history again".to_owned()),
        }
        let mut entries = Vec::new();
        let operation_count = loop {
            match self.parse_line()? {
                Some(Line::Operation(entry)) if entry.end_us < entry.start_us => {
                    return Err("end_us is less than start_us".to_owned());
                }
                Some(Line::Operation(entry)) => entries.push(entry),
                Some(Line::End { operation_count }) => break operation_count,
                Some(Line::TiwaHistory { .. }) => return Err("unexpected second header".to_owned()),
                None => {
                    return Err("the `end` line is missing, so the file is truncated; record the \
                                history again"
                        .to_owned());
                }
            }
        };
        if operation_count != entries.len() {
            Err(format!("operation_count is {operation_count}, but the file has {}", entries.len()))
        } else if entries.is_empty() {
            Err("the history has no operations to check".to_owned())
        } else if self.parse_line()?.is_some() {
            Err("unexpected data after the `end` line".to_owned())
        } else {
            Ok(entries)
        }
    }

    /// Returns the next line that is not blank, or `None` at the end of the input.
    fn parse_line(&mut self) -> Result<Option<Line<HistoryEntry>>, String> {
        let mut line = Vec::new();
        while line.trim_ascii().is_empty() {
            line.clear();
            self.line_number += 1;
            let mut bounded_input = self.input.by_ref().take(MAX_LINE_BYTES as u64 + 1);
            match bounded_input.read_until(b'\n', &mut line).map_err(|error| error.to_string())? {
                0 => return Ok(None),
                1..=MAX_LINE_BYTES => {}
                _ => return Err(format!("the line exceeds {MAX_LINE_BYTES} bytes")),
            }
        }
        serde_json::from_slice(line.trim_ascii_end()).map(Some).map_err(|error| {
            // The message quotes the input, and ends with a position relative to this line.
            let message = error.to_string();
            let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
            format!("malformed or truncated at column {}: {}", error.column(), cause.escape_debug())
        })
    }
}
