//! Prometheus metrics.
//!
//! Whoever reads them may also watch the network. So none counts or times requests, circuits,
//! clients, readable records or link utilization. Usage is sampled hourly and rounded up to a gigabyte.

use std::{io, net::SocketAddr, time::Duration};

use tiwa_protocol::directory::{PROTOCOL_VERSION, PeerClass, Role};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::{PeerConfig, PeerStatus, ResourceUsage};

const MAX_REQUEST_BYTES: u64 = 8192;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the traffic that scrapers cause, which the traffic cap does not count.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Answers one request at a time, once `address` is available.
pub async fn serve_requests(address: SocketAddr, create_body: impl Fn() -> String) -> ! {
    let mut result = TcpListener::bind(address).await;
    if let Err(error) = &result {
        tracing::warn!(%error, %address, "cannot listen on metrics_address; retrying");
    }
    let socket = loop {
        match result {
            Ok(socket) => break socket,
            Err(_) => sleep(BIND_RETRY_INTERVAL).await,
        }
        result = TcpListener::bind(address).await;
    };
    loop {
        if let Ok((stream, _)) = socket.accept().await {
            let _ = timeout(REQUEST_TIMEOUT, answer_request(stream, &create_body)).await;
        }
        sleep(MIN_REQUEST_INTERVAL).await;
    }
}

async fn answer_request(mut stream: TcpStream, create_body: impl Fn() -> String) -> io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let request_line = lines.next_line().await?.unwrap_or_default();
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let (status, body) = if request_line.split([' ', '?']).take(2).eq(["GET", "/metrics"]) {
        ("200 OK", create_body())
    } else {
        ("404 Not Found", "Use GET /metrics.\n".to_owned())
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}

/// Gauges in the Prometheus text format. Their names get the prefix `tiwa_`.
#[derive(Default)]
pub struct MetricsText(pub String);

impl MetricsText {
    /// Appends a gauge without labels.
    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.add_header(name, help);
        self.0 += &format!("tiwa_{name} {}\n", value.into());
    }

    /// Appends a gauge with one series for each value of `label`.
    pub fn add_labelled_gauge<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl Iterator<Item = (&'a str, f64)>,
    ) {
        self.add_header(name, help);
        for (text, value) in series {
            let text = text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            self.0 += &format!("tiwa_{name}{{{label}=\"{text}\"}} {value}\n");
        }
    }

    fn add_header(&mut self, name: &str, help: &str) {
        self.0 += &format!("# HELP tiwa_{name} {help}\n# TYPE tiwa_{name} gauge\n");
    }
}

pub fn format_metrics(
    config: &PeerConfig,
    status: &PeerStatus,
    (class, cover_rate): (PeerClass, u64),
    usage: ResourceUsage,
) -> String {
    let mut text = MetricsText::default();
    let mut add_gauge = |name, help, value: u64| text.add_gauge(name, help, value as f64);
    let round_up = |byte_count: u64| byte_count.div_ceil(bytesize::GB).saturating_mul(bytesize::GB);
    let (is_listed, is_guard) = (status.peer_id.is_some(), status.role == Some(Role::Guard));
    add_gauge("listed", "1 if the directory lists this process.", is_listed.into());
    add_gauge("connected", "1 if all links to other peers are open.", status.is_connected.into());
    add_gauge("serving", "1 if the peer serves all its seats.", status.is_serving.into());
    add_gauge("leaving", "1 while the peer hands off its seats.", status.is_leaving.into());
    add_gauge("guard", "1 if the peer is a guard.", is_guard.into());
    add_gauge("relay", "1 if the peer is a relay.", (class == PeerClass::Relay).into());
    add_gauge("authority", "1 if the peer votes on epochs.", status.is_authority.into());
    add_gauge("seats", "The peer's seats in the directory.", status.seat_count.into());
    add_gauge("epoch", "The peer's latest directory epoch.", status.epoch);
    add_gauge("protocol_version", "The protocol version of this build.", PROTOCOL_VERSION.into());
    add_gauge("cover_bytes_per_second", "What the peer's padded links send.", cover_rate);
    add_gauge("disk_bytes", "Disk use, hourly and rounded up.", round_up(usage.disk_bytes));
    let help = "1 if the system clock disagrees with the network time.";
    add_gauge("clock_wrong", help, status.is_clock_wrong().into());
    let help = "1 if the advertised address is unknown, or is not this machine's.";
    add_gauge("address_wrong", help, status.address_fault.is_some().into());
    let help = "1 if the peer has had no new directory epoch for 30 s.";
    add_gauge("directory_stalled", help, status.is_directory_stalled.into());
    let help = "1 if other peers follow a log that has lost this peer's latest epoch.";
    add_gauge("forked", help, status.lost_period_ms.is_some().into());
    let help = "The peer's shards that wait for missing members.";
    add_gauge("unconfirmed_shards", help, status.list_unconfirmed_shards().len() as u64);
    let help = "Records of the peer's shards that have under 5 shares or under 5 fragments.";
    add_gauge("unreadable_records", help, status.count_unreadable_records() as u64);
    if let Some(offset_s) = status.clock_offset_s {
        let help = "The absolute difference between the system clock and the network time.";
        add_gauge("clock_error_seconds", help, offset_s.unsigned_abs());
    }
    if let Some(cap) = config.max_disk {
        add_gauge("max_disk_bytes", "The max_disk setting.", cap.as_u64());
    }
    if let Some((used_bytes, cap)) = usage.monthly_traffic_bytes.zip(config.max_monthly_traffic) {
        let help = "Traffic of the last 31 days, hourly and rounded up.";
        add_gauge("monthly_traffic_bytes", help, round_up(used_bytes));
        add_gauge("max_monthly_traffic_bytes", "The max_monthly_traffic setting.", cap.as_u64());
    }
    text.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn label_value_stays_text() {
        let mut text = MetricsText::default();
        text.add_labelled_gauge("name", "Help.", "group", [("a\\\"} 1\nb", 0.5)].into_iter());
        assert_eq!(text.0.lines().nth(2), Some(r#"tiwa_name{group="a\\\"} 1\nb"} 0.5"#));
    }
}
