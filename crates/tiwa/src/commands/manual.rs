//! `tiwa completions` and `tiwa man-pages`, which are generated from the argument definitions.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use clap::Command;
use clap_complete::Shell;
use serde_json::json;

use super::output::Report;

pub fn generate_completions(mut definition: Command, shell: Shell) -> Result<Report> {
    let (name, mut script) = (definition.get_name().to_owned(), Vec::new());
    clap_complete::generate(shell, &mut definition, name, &mut script);
    let text = String::from_utf8(script)?;
    Ok(Report { json: json!({ "script": text }), text })
}

pub fn write_man_pages(definition: Command, output_directory: &Path) -> Result<Report> {
    fs::create_dir_all(output_directory)
        .and_then(|()| clap_mangen::generate_to(definition, output_directory))
        .with_context(|| format!("cannot write to {output_directory:?}"))?;
    Ok(Report::from_json(json!({ "directory": output_directory.to_string_lossy() })))
}
