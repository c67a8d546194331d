//! The user's browser, file manager and download directory.

use std::{
    ffi::OsStr,
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};

/// Opens a URL or a directory. Other local users can read `target` in the process list.
pub fn open_with_default_application(target: impl AsRef<OsStr>) -> Result<()> {
    let mut child = Command::new("xdg-open")
        .arg(target)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        // Ctrl-C must not also stop the browser.
        .process_group(0)
        .spawn()
        .context("cannot run xdg-open; install xdg-utils")?;
    std::thread::spawn(move || child.wait());
    Ok(())
}

/// Returns the desktop's download directory, whose name depends on the language, or `~/Downloads`.
pub fn find_download_directory() -> Result<PathBuf> {
    let output = Command::new("xdg-user-dir").arg("DOWNLOAD").output().ok();
    output
        .map(|output| PathBuf::from(OsStr::from_bytes(output.stdout.trim_ascii_end())))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join("Downloads")))
        .context("the home directory is unknown; pass --output DIR")
}
