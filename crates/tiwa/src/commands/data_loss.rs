//! Tells users and operators that the network has lost data.

use jiff::Timestamp;
use tiwa_client::DataLoss;

pub fn describe_data_loss(loss: DataLoss) -> String {
    match loss {
        DataLoss::Rollback { start_ms, end_ms } => format!(
            "the network was rolled back, and has lost the changes from {} to {}. Earlier records \
             may be out of date, and earlier releases do not fire until they are set again",
            format_time(start_ms),
            format_time(end_ms)
        ),
        DataLoss::Abandonment { time_ms } => format!(
            "the network lost some records and released messages before {}, so lists may be \
             incomplete",
            format_time(time_ms)
        ),
    }
}

fn format_time(time_ms: u64) -> String {
    Timestamp::from_second((time_ms / 1000) as i64).unwrap_or(Timestamp::MAX).to_string()
}
