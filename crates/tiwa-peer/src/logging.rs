//! The peer's log. One thread writes it, so a full disk or a blocked reader affects no other.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fmt::Display,
    io::{self, Write},
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    time::Duration,
};

use tracing::Level;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

use crate::LogLevel;

/// Further lines are dropped.
const MAX_QUEUED_LINES: usize = 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<SyncSender<LogCommand>> = OnceLock::new();
static DROPPED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

enum LogCommand {
    Write(Vec<u8>),
    /// Dropping the sender shows that all earlier lines were written.
    Flush(Sender<()>),
}

/// Never blocks or fails.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        enqueue_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends this crate's events, and the process's panic messages, to standard error.
pub fn start_logging(log_level: LogLevel) {
    let level = match log_level {
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // Only this crate's events are reviewed for what they reveal, so no library's are written.
    let filter = Targets::new().with_target(env!("CARGO_CRATE_NAME"), level);
    let output = tracing_subscriber::fmt::layer().with_target(false).with_writer(|| QueueWriter);
    // This fails only if the embedding program has installed its own subscriber.
    if tracing_subscriber::registry().with(filter).with(output).try_init().is_ok() {
        // A thread that blocks in the default hook never ends, so the peer would not restart.
        std::panic::set_hook(Box::new(|panic| {
            let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
            let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
            if backtrace.status() == BacktraceStatus::Captured {
                text += &backtrace.to_string();
            }
            enqueue_line(text.into());
        }));
    }
}

/// Logs a warning that a request may have caused, and that a timestamp would therefore date.
pub fn log_untimed_warning(message: impl Display) {
    enqueue_line(format!("WARN {message}\n").into());
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_log() {
    let (sender, receiver) = mpsc::channel();
    if QUEUE.get().is_some_and(|queue| queue.try_send(LogCommand::Flush(sender)).is_ok()) {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

fn enqueue_line(line: Vec<u8>) {
    let queue = QUEUE.get_or_init(|| {
        let (queue, commands) = mpsc::sync_channel(MAX_QUEUED_LINES);
        // Without the thread, every line is dropped.
        let _ = std::thread::Builder::new().name("log".to_owned()).spawn(|| write_lines(commands));
        queue
    });
    if queue.try_send(LogCommand::Write(line)).is_err() {
        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

fn write_lines(commands: Receiver<LogCommand>) {
    for command in commands {
        match command {
            LogCommand::Write(mut line) => {
                let dropped_count = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed);
                if dropped_count > 0 {
                    line.extend(format!("WARN dropped {dropped_count} log lines\n").bytes());
                }
                if io::stderr().write_all(&line).is_err() {
                    DROPPED_LINE_COUNT.fetch_add(dropped_count + 1, Ordering::Relaxed);
                }
            }
            LogCommand::Flush(sender) => drop(sender),
        }
    }
}
