//! The result of `tiwa-lab vault`.

use std::fmt;

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct VaultReport {
    /// `None` with `--network`.
    pub peers: Option<usize>,
    pub scale: f64,
    /// In the order of their first runs.
    pub tasks: Vec<TaskSamples>,
}

/// The runs of one task on one link.
#[derive(Serialize)]
pub struct TaskSamples {
    pub task: String,
    pub link: &'static str,
    pub samples: Vec<Sample>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    /// From before connecting until the vault is closed.
    pub duration_ms: u64,
    /// Both directions of the device's link. `None` with `--network`.
    pub link_bytes: Option<u64>,
    pub token_count: u64,
}

impl VaultReport {
    pub fn add_sample(&mut self, task: &str, link: &'static str, sample: Sample) {
        match self.tasks.iter_mut().find(|it| it.task == task && it.link == link) {
            Some(existing) => existing.samples.push(sample),
            None => self.tasks.push(TaskSamples { task: task.into(), link, samples: vec![sample] }),
        }
    }
}

impl TaskSamples {
    /// Returns the median and the maximum. The median of an even count is the higher value.
    fn summarize_field(&self, get_field: impl Fn(&Sample) -> u64) -> (u64, u64) {
        let mut values = Vec::from_iter(self.samples.iter().map(get_field));
        values.sort_unstable();
        (values[values.len() / 2], values[values.len() - 1])
    }
}

impl fmt::Display for VaultReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "| Task | Link | Runs | Median (s) | Slowest (s) | Median (kB) | Most tokens |\n\
             |---|---|---|---|---|---|---|"
        )?;
        for row in &self.tasks {
            let (median_ms, max_ms) = row.summarize_field(|sample| sample.duration_ms);
            let link_kb = match row.summarize_field(|sample| sample.link_bytes.unwrap_or(0)) {
                (0, _) => String::new(),
                (link_bytes, _) => link_bytes.div_ceil(1000).to_string(),
            };
            write!(
                formatter,
                "\n| {} | {} | {} | {:.1} | {:.1} | {link_kb} | {} |",
                row.task,
                row.link,
                row.samples.len(),
                median_ms as f64 / 1000.0,
                max_ms as f64 / 1000.0,
                row.summarize_field(|sample| sample.token_count).1,
            )?;
        }
        Ok(())
    }
}
