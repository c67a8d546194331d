//! Packs a list of integers into nearly as few bits as their spread allows.

use std::io;

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};
use serde::{Deserialize, Serialize};

/// In a Rice code, this quotient is followed by a 6-bit width and the whole value.
const ESCAPE_QUOTIENT: u32 = 12;
const WIDTH_BITS: u32 = 6;

/// A list of `u64` whose length the reader knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Column {
    code: Code,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Code {
    /// Each value's excess over `min`, in `width` bits. It suits constant and uniform values.
    Fixed { min: u64, width: u8 },
    /// A Rice code of each value's zigzag-encoded, wrapping difference from `median`.
    Rice { median: u64, shift: u8 },
}

/// A strictly ascending list of table keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct KeyList(Option<KeyGaps>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeyGaps {
    first_key: u32,
    gap_count: u32,
    /// The number of absent keys before each further key.
    gaps: Column,
}

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn encode_zigzag(value: u64, median: u64) -> u64 {
    let difference = value.wrapping_sub(median);
    (difference << 1) ^ (difference >> 63).wrapping_neg()
}

fn decode_zigzag(distance: u64, median: u64) -> u64 {
    median.wrapping_add((distance >> 1) ^ (distance & 1).wrapping_neg())
}

fn find_median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / 2;
    *values.select_nth_unstable_by_key(index, |value| value.cast_signed()).1
}

impl Code {
    /// Selects the shortest of a few codes for `values`, judged by a sample of them.
    fn select(values: &[u64]) -> Self {
        const SAMPLE_COUNT: usize = 256;
        let min = values.iter().copied().min().unwrap_or(0);
        let width = count_bits(values.iter().map(|value| value - min).max().unwrap_or(0));
        let fixed = Self::Fixed { min, width: width as u8 };
        if width == 0 {
            return fixed;
        }
        let sample = values.iter().copied().step_by(values.len().div_ceil(SAMPLE_COUNT));
        let median = find_median(sample.clone());
        let typical_bits =
            count_bits(find_median(sample.clone().map(|value| encode_zigzag(value, median))));
        let shifts = typical_bits.saturating_sub(2)..=(typical_bits + 1).min(u64::BITS - 1);
        let rice_codes = shifts.map(|shift| Self::Rice { median, shift: shift as u8 });
        (std::iter::once(fixed).chain(rice_codes))
            .min_by_key(|code| sample.clone().map(|value| code.measure_bits(value)).sum::<u32>())
            .unwrap_or(fixed)
    }

    fn measure_bits(self, value: u64) -> u32 {
        match self {
            Self::Fixed { width, .. } => width.into(),
            Self::Rice { median, shift } => {
                let distance = encode_zigzag(value, median);
                match u32::try_from(distance >> shift) {
                    Ok(quotient @ ..ESCAPE_QUOTIENT) => quotient + 1 + u32::from(shift),
                    _ => ESCAPE_QUOTIENT + 1 + WIDTH_BITS + count_bits(distance),
                }
            }
        }
    }

    fn write_value(self, writer: &mut impl BitWrite, value: u64) -> io::Result<()> {
        let (distance, shift) = match self {
            Self::Fixed { min, width } => return writer.write_var(width.into(), value - min),
            Self::Rice { median, shift } => (encode_zigzag(value, median), shift),
        };
        if let Ok(quotient @ ..ESCAPE_QUOTIENT) = u32::try_from(distance >> shift) {
            writer.write_unary::<1>(quotient)?;
            return writer.write_var(shift.into(), distance & ((1 << shift) - 1));
        }
        writer.write_unary::<1>(ESCAPE_QUOTIENT)?;
        writer.write_var(WIDTH_BITS, count_bits(distance) - 1)?;
        writer.write_var(count_bits(distance), distance)
    }

    fn read_value(self, reader: &mut impl BitRead) -> Option<u64> {
        match self {
            Self::Fixed { min, width } => min.checked_add(reader.read_var(width.into()).ok()?),
            Self::Rice { median, shift } => {
                let distance = match reader.read_unary::<1>().ok()? {
                    quotient @ ..ESCAPE_QUOTIENT => {
                        u64::from(quotient).checked_shl(shift.into())?
                            | reader.read_var::<u64>(shift.into()).ok()?
                    }
                    _ => {
                        let width = reader.read_var::<u32>(WIDTH_BITS).ok()? + 1;
                        reader.read_var(width).ok()?
                    }
                };
                Some(decode_zigzag(distance, median))
            }
        }
    }
}

impl Column {
    pub fn pack(values: impl Iterator<Item = u64>) -> Self {
        let values: Vec<_> = values.collect();
        let code = Code::select(&values);
        let mut writer = BitWriter::endian(Vec::new(), BigEndian);
        (values.iter().try_for_each(|&value| code.write_value(&mut writer, value)))
            .and_then(|()| writer.byte_align())
            .expect("every value fits its code, and a vector accepts any write");
        Self { code, bytes: writer.into_writer() }
    }

    /// Returns `None` if the column is malformed. A constant column has no bytes, so the caller
    /// bounds `value_count`.
    pub fn unpack(&self, value_count: usize) -> Option<Vec<u64>> {
        let mut reader = BitReader::endian(&self.bytes[..], BigEndian);
        let mut values = Vec::with_capacity(value_count);
        for _ in 0..value_count {
            values.push(self.code.read_value(&mut reader)?);
        }
        Some(values)
    }
}

impl KeyList {
    pub fn pack(keys: impl Iterator<Item = u32>) -> Self {
        let keys: Vec<_> = keys.collect();
        Self(keys.first().map(|&first_key| KeyGaps {
            first_key,
            gap_count: keys.len() as u32 - 1,
            gaps: Column::pack(keys.windows(2).map(|pair| (pair[1] - pair[0] - 1).into())),
        }))
    }

    pub fn count_keys(&self) -> usize {
        self.0.as_ref().map_or(0, |keys| keys.gap_count as usize + 1)
    }

    /// Returns `None` if the list is malformed. The caller bounds [`Self::count_keys`].
    pub fn unpack(&self) -> Option<Vec<u32>> {
        let Some(KeyGaps { first_key, gap_count, gaps }) = &self.0 else { return Some(Vec::new()) };
        let mut keys = Vec::with_capacity(self.count_keys());
        keys.push(*first_key);
        for gap in gaps.unpack(*gap_count as usize)? {
            keys.push(keys.last()?.checked_add(gap.try_into().ok()?)?.checked_add(1)?);
        }
        Some(keys)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn columns_of_any_spread_and_with_outliers_round_trip() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for width in 0..=64 {
            for (value_count, outlier_probability) in [(0, 0.0), (1, 0.0), (700, 0.0), (700, 0.1)] {
                let (center, mask) = (rng.random::<u64>(), ((1u128 << width) - 1) as u64);
                let values = Vec::from_iter((0..value_count).map(|_| {
                    let mask = if rng.random_bool(outlier_probability) { u64::MAX } else { mask };
                    center.wrapping_add(rng.random::<u64>() & mask)
                }));
                let column = Column::pack(values.iter().copied());
                assert_eq!(column.unpack(value_count), Some(values), "width {width}");
            }
        }
    }

    #[test]
    fn outliers_do_not_widen_the_other_values() {
        let values = (0..800).map(|index| if index % 100 == 0 { 1 << 40 } else { 1000 });
        assert!(Column::pack(values).bytes.len() < 170);
    }

    #[test]
    fn malformed_columns_are_rejected() {
        let codes = [Code::Fixed { min: 0, width: 65 }, Code::Rice { median: 0, shift: 64 }];
        for code in codes.into_iter().chain([Code::Fixed { min: u64::MAX, width: 8 }]) {
            assert_eq!(Column { code, bytes: vec![0xff; 32] }.unpack(1), None);
        }
        assert_eq!(Column::pack(0..100).unpack(200), None);
        let gaps = Column::pack([0].into_iter());
        assert_eq!(
            KeyList(Some(KeyGaps { first_key: u32::MAX, gap_count: 1, gaps })).unpack(),
            None
        );
    }
}
