//! `tiwa-lab table`: shows where the time went in some runs, as Markdown tables and as charts.

mod charts;
mod markdown;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;

use crate::{
    run::{MachineReport, MachineSpread, Phase},
    time_breakdown::{LoadInterval, RunProfile},
    workload::Workload,
};

const MAX_REPORT_BYTES: u64 = 256 << 20;

/// The arguments of `tiwa-lab table`.
#[derive(Debug, clap::Args)]
pub struct TableOptions {
    /// Reports of `run` or `hosts merge`. Each becomes a column, under its file name.
    #[arg(value_name = "REPORT.json", required = true)]
    reports: Vec<PathBuf>,
    /// Draws breakdown.svg, latency-by-load.svg and latency-by-peers.svg in this directory.
    #[arg(long, value_name = "DIR")]
    charts: Option<PathBuf>,
}

/// The fields of a report that the tables and the charts show.
#[derive(Deserialize)]
struct Run {
    #[serde(skip)]
    label: String,
    workload: Workload,
    peers: usize,
    #[serde(flatten)]
    profile: RunProfile,
    intervals: Vec<LoadInterval>,
    /// Only a run on several hosts has this and the following fields.
    #[serde(default)]
    phases: BTreeMap<Phase, MachineSpread>,
    machine_read_p99: Option<MachineSpread>,
    #[serde(default)]
    machines: Vec<MachineReport>,
}

/// Prints the tables, and draws the charts.
pub fn run_table_command(options: &TableOptions) -> Result<()> {
    let load_run = |path: &PathBuf| Run::load(path).with_context(|| format!("cannot use {path:?}"));
    let runs = options.reports.iter().map(load_run).collect::<Result<Vec<_>>>()?;
    write!(io::stdout(), "{}", markdown::format_tables(&runs))?;
    let Some(directory) = &options.charts else { return Ok(()) };
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    for (name, svg) in charts::draw_charts(&runs)? {
        let path = directory.join(name);
        fs::write(&path, svg).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(())
}

impl Run {
    fn load(path: &Path) -> Result<Self> {
        let reader = BufReader::new(File::open(path)?.take(MAX_REPORT_BYTES));
        let run: Self = serde_json::from_reader(reader).map_err(|error| {
            let cause = error.to_string();
            anyhow!("it is not a report of `run` or `hosts merge`: {}", cause.escape_debug())
        })?;
        // Other characters could be Markdown, or control a terminal.
        let is_plain = |letter: char| letter.is_alphanumeric() || " ,.-+=%".contains(letter);
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        Ok(Self { label: name.replace(|letter| !is_plain(letter), " "), ..run })
    }
}
