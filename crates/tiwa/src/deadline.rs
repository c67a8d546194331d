//! Reads and shows deadlines. Whatever two people could read differently is refused.

use std::time::Duration;

use jiff::{Timestamp, ZonedDateTime, civil::DateTime, fmt::temporal::Pieces, tz::TimeZone};

/// Each unit's seconds, the name that is shown, and its other spellings.
const UNITS: [(u64, &str, &[&str]); 5] = [
    (604_800, "week", &["w", "wk", "wks", "weeks"]),
    (86_400, "day", &["d", "days"]),
    (3600, "hour", &["h", "hr", "hrs", "hours"]),
    (60, "minute", &["min", "mins", "minutes"]),
    (1, "second", &["s", "sec", "secs", "seconds"]),
];
const DURATION_FORMAT: &str =
    "write whole numbers with s, min, h, d or w, such as 36h or \"3d 12h\"";
const TIME_FORMAT: &str = "write year-month-day and a 24-hour time, such as \"2031-03-14 18:00\" \
                           (local), \"2031-03-14 18:00 UTC\" or 2031-03-14T18:00+01:00";

/// Parses terms such as `3d 12h`. A day is 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let text = text.to_lowercase();
    let (mut rest, mut total_s, mut previous_unit_s) = (text.trim(), 0u64, u64::MAX);
    while !rest.is_empty() {
        let (number, tail) = split_prefix(rest, |character| character.is_ascii_digit());
        let (unit, tail) = split_prefix(tail.trim_start(), char::is_alphabetic);
        let found = UNITS.iter().find(|(_, name, others)| *name == unit || others.contains(&unit));
        let cause = match (number.parse::<u64>(), found) {
            (Ok(count), Some(&(unit_s, ..))) if unit_s < previous_unit_s => {
                total_s = total_s.saturating_add(count.saturating_mul(unit_s));
                (rest, previous_unit_s) =
                    (tail.trim_start_matches([',', ' ']).trim_start(), unit_s);
                continue;
            }
            (Ok(_), Some(_)) => "the units must be distinct and in descending order",
            (Err(_), _) => "expected a whole number",
            _ if unit == "m" => "\"m\" could mean minutes or months",
            _ if unit.starts_with("mo") || unit.starts_with('y') => {
                "months and years vary in length"
            }
            _ if unit.is_empty() => "each whole number needs a unit",
            _ => "the unit is unknown",
        };
        return Err(format!("{cause}; {DURATION_FORMAT}"));
    }
    if total_s == 0 {
        return Err(format!("the duration must be positive; {DURATION_FORMAT}"));
    }
    Ok(Duration::from_secs(total_s))
}

fn split_prefix(text: &str, is_in_prefix: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !is_in_prefix(character)).unwrap_or(text.len()))
}

/// Parses a date and a time into Unix milliseconds. Without an offset it is in the device's zone.
pub fn parse_time(text: &str) -> Result<u64, String> {
    parse_time_in(text, TimeZone::try_system().ok())
}

fn parse_time_in(text: &str, local_zone: Option<TimeZone>) -> Result<u64, String> {
    let mut words = text.split_whitespace();
    let mut text = words.next().unwrap_or_default().to_owned();
    let format_error = || format!("this is not a valid date and time; {TIME_FORMAT}");
    for word in words {
        // The date has no letter, so one shows that the time has started.
        let is_suffix = text.contains(['T', 't']) && !word.starts_with(char::is_numeric);
        text += if is_suffix && !word.starts_with(':') { "" } else { "T" };
        text += if word.eq_ignore_ascii_case("utc") { "Z" } else { word };
    }
    // `18-30` is a common spelling of a local time, which the parser reads as an hour and an offset.
    let time_text = text.split(['T', 't', '[']).nth(1).unwrap_or_default();
    if matches!(time_text.as_bytes(), [_, _, b'-', _, _]) {
        return Err(format!("separate the hour and the minute with a colon; {TIME_FORMAT}"));
    }
    // The parser skips annotations such as `[u-ca=hebrew]`.
    let pieces = Pieces::parse(&text).ok().filter(|_| !text.contains('='));
    let pieces = pieces.ok_or_else(format_error)?;
    // A date alone could mean the start or the end of that day.
    let time = pieces.time().ok_or(format!("the time of day is missing; {TIME_FORMAT}"))?;
    let describe_error = |_| format_error();
    let timestamp = match pieces.time_zone_annotation() {
        annotation if pieces.offset().is_none() => {
            let time = DateTime::from_parts(pieces.date(), time);
            let zone = annotation.map_or(local_zone, |annotation| annotation.to_time_zone().ok());
            let zone =
                zone.ok_or("the time zone is unknown; add UTC or an offset such as +01:00")?;
            zone.to_ambiguous_timestamp(time).unambiguous().map_err(|_| {
                "a clock change skips or repeats this local time; add UTC or an offset such as +01:00"
            })?
        }
        Some(_) => text.parse::<ZonedDateTime>().map_err(describe_error)?.timestamp(),
        None => text.parse::<Timestamp>().map_err(describe_error)?,
    };
    Ok(timestamp.as_millisecond().try_into().unwrap_or(0))
}

/// Rounds down, so that no deadline is shown later than it is.
fn to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_second((time_ms / 1000) as i64).unwrap_or(Timestamp::MAX)
}

/// Formats a Unix time as RFC 3339 in UTC.
pub fn format_utc(time_ms: u64) -> String {
    to_timestamp(time_ms).to_string()
}

/// Formats a Unix time in the device's zone and in UTC.
pub fn format_time(time_ms: u64) -> String {
    format_time_in(time_ms, TimeZone::try_system().unwrap_or(TimeZone::UTC))
}

fn format_time_in(time_ms: u64, zone: TimeZone) -> String {
    let timestamp = to_timestamp(time_ms);
    let local =
        timestamp.to_zoned_datetime(zone).strftime("%a %-d %b %Y %H:%M:%S local time (UTC%:z)");
    format!("{local} = {}", timestamp.strftime("%Y-%m-%d %H:%M:%S UTC"))
}

/// Formats the two largest units of a duration, rounded down.
pub fn format_duration(duration_ms: u64) -> String {
    let (mut remaining_s, mut terms) = (duration_ms / 1000, Vec::new());
    for &(unit_s, name, _) in &UNITS[1..] {
        let count = remaining_s / unit_s;
        remaining_s %= unit_s;
        if count > 0 || (unit_s == 1 && terms.is_empty()) {
            terms.push(format!("{count} {name}{}", if count == 1 { "" } else { "s" }));
        }
    }
    terms[..terms.len().min(2)].join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_zone() -> TimeZone {
        TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap()
    }

    #[test]
    fn durations_accept_typed_forms_and_refuse_ambiguous_ones() {
        for text in ["36h", "1d12h", " 1 Day, 12 HOURS\r\n", "2160 min", "1d 11h 59min 60s"] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(129_600)), "{text}");
        }
        for (text, expected) in [
            ("5m", "minutes or months"),
            ("1h 5M", "minutes or months"),
            ("2 months", "vary"),
            ("1y", "vary"),
            ("30", "needs a unit"),
            ("1h30", "needs a unit"),
            ("1.5h", "needs a unit"),
            ("1,5h", "needs a unit"),
            ("1:30", "needs a unit"),
            ("-1d", "whole number"),
            ("1h 1h", "distinct"),
            ("0s", "positive"),
            ("", "positive"),
        ] {
            assert!(parse_duration(text).unwrap_err().contains(expected), "{text}");
        }
    }

    #[test]
    fn times_accept_typed_forms_and_refuse_ambiguous_ones() {
        for text in [
            "2031-03-14 18:00",
            " 2031-03-14  17:00 utc\n",
            "2031-03-14T17:00:00Z",
            "2031-03-14 12:00 -05:00",
        ] {
            let time_ms = parse_time_in(text, Some(get_zone())).unwrap();
            assert_eq!(format_utc(time_ms), "2031-03-14T17:00:00Z", "{text}");
        }
        for (text, expected) in [
            ("2031-03-14", "time of day"),
            ("03/04/2031 18:00", "not a valid"),
            ("2031-03-14 06:00 pm", "not a valid"),
            ("2031-03-14 18:00 IST", "not a valid"),
            ("2031-02-30 18:00", "not a valid"),
            ("2031-03-30 02:30", "clock change"),
            ("2031-10-26 02:30", "clock change"),
        ] {
            assert!(
                parse_time_in(text, Some(get_zone())).unwrap_err().contains(expected),
                "{text}"
            );
        }
        assert!(parse_time_in("2031-03-14 18:00", None).unwrap_err().contains("zone is unknown"));
    }

    /// Covers every combination of the spellings of each part.
    #[test]
    fn every_part_of_a_time_is_applied_or_the_time_is_refused() {
        const MIDNIGHT_S: i64 = 1_931_212_800;
        let dates = ["2031-03-14T", "2031-03-14t", "2031-03-14 ", "20310314T", "20310314 "];
        let times =
            [("18", 0), ("1830", 1800), ("18:30", 1800), ("183015", 1815), ("18:30:15", 1815)];
        let offsets = [
            ("", None),
            ("Z", Some(0)),
            ("UTC", Some(0)),
            ("-05", Some(-18_000)),
            ("-0500", Some(-18_000)),
            ("-05:00", Some(-18_000)),
            ("+05:30", Some(19_800)),
            ("+05:30:10", Some(19_810)),
        ];
        let zones = [("", None), ("[UTC]", Some(0)), ("[-05:00]", Some(-18_000))];
        let verify_text = |text: &str, expected_s: Option<i64>| {
            let result = parse_time_in(text, Some(get_zone()));
            if let Ok(time_ms) = result {
                assert_eq!(Some(time_ms as i64 / 1000), expected_s, "{text}");
            }
            for suffix in ["[u-ca=hebrew]", "[UTC][UTC]", " pm", " 30", " :30"] {
                let text = format!("{text}{suffix}");
                assert!(parse_time_in(&text, Some(get_zone())).is_err(), "{text}");
            }
            result.is_ok()
        };
        assert!(verify_text("2031-03-14T18-05:00", Some(MIDNIGHT_S + 23 * 3600)));
        for (offset, offset_s) in offsets {
            for (zone, zone_s) in zones {
                // `Z` fixes the instant, and a zone after it only says how to display that.
                let is_consistent =
                    offset_s.zip(zone_s).is_none_or(|(left, right)| left == 0 || left == right);
                let hour_s = MIDNIGHT_S + 18 * 3600 - offset_s.or(zone_s).unwrap_or(3600);
                for (time, time_s) in times {
                    for (date, space) in dates.iter().flat_map(|date| [(date, ""), (date, " ")]) {
                        let text = format!("{date}{time}{space}{offset}{space}{zone}");
                        verify_text(&text, is_consistent.then_some(hour_s + time_s));
                    }
                }
            }
        }
    }

    #[test]
    fn deadline_is_shown_in_both_zones_and_never_rounded_up() {
        let time_ms = parse_time_in("2031-03-14T23:30:00.999Z", None).unwrap();
        let expected = "Sat 15 Mar 2031 00:30:00 local time (UTC+01:00) = 2031-03-14 23:30:00 UTC";
        assert_eq!(format_time_in(time_ms, get_zone()), expected);
        assert_eq!(format_duration(93_599_000), "1 day 1 hour");
    }

    #[test]
    fn hyphen_between_hour_and_minute_is_not_an_offset() {
        for text in ["2027-02-08 18-00", "2027-02-08T09-15", "2027-02-08 18-00[UTC]"] {
            assert!(parse_time_in(text, Some(TimeZone::UTC)).is_err(), "{text}");
        }
    }
}
