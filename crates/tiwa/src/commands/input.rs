//! Bounded reads of passphrases, recovery phrases and confirmations.

use std::{
    fs::File,
    io::{BufRead, IsTerminal, Read, stdin},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tiwa_client::{
    Secret,
    vault::{
        CHECK_IN_KEY_WORD_COUNT, CheckInWords, RECOVERY_WORD_COUNT, RELEASE_CODE_WORD_COUNT,
        ReleaseCode, parse_recovery_phrase, split_recovery_words,
    },
};
use zeroize::Zeroizing;

use super::output::print_progress;

const PASSPHRASE_FILE_VARIABLE: &str = "TIWA_PASSPHRASE_FILE";
/// Longest passphrase file, recovery phrase or answer to a confirmation.
const MAX_TEXT_BYTES: usize = 4096;

/// Returns the environment variable `name`, unless it is unset or empty.
pub fn get_path_variable(name: &str) -> Option<PathBuf> {
    std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

/// Whether `path` is `-`, which stands for standard input or standard output.
pub fn is_standard_stream(path: &Path) -> bool {
    path.as_os_str() == "-"
}

/// Reads the passphrase from `TIWA_PASSPHRASE_FILE`, or from the terminal.
pub fn read_passphrase() -> Result<Zeroizing<String>> {
    match get_path_variable(PASSPHRASE_FILE_VARIABLE) {
        Some(path) => read_passphrase_file(&path)
            .with_context(|| format!("cannot use {PASSPHRASE_FILE_VARIABLE} {path:?}")),
        None => prompt_passphrase("Passphrase for this device: "),
    }
}

/// Like [`read_passphrase`], but a typed passphrase must be typed twice.
pub fn read_new_passphrase() -> Result<Zeroizing<String>> {
    let passphrase = read_passphrase()?;
    ensure!(
        get_path_variable(PASSPHRASE_FILE_VARIABLE).is_some()
            || prompt_passphrase("Repeat the passphrase: ")? == passphrase,
        "the two passphrases differ; run the command again"
    );
    Ok(passphrase)
}

/// Reads a device's next passphrase: twice from the terminal, or else from standard input.
pub fn read_next_passphrase() -> Result<Zeroizing<String>> {
    if !stdin().is_terminal() {
        return read_passphrase_line(stdin()).context("cannot read the new passphrase");
    }
    let passphrase = prompt_passphrase("New passphrase: ")?;
    ensure!(
        prompt_passphrase("Repeat the new passphrase: ")? == passphrase,
        "the two passphrases differ; nothing was changed"
    );
    Ok(passphrase)
}

fn prompt_passphrase(prompt: &str) -> Result<Zeroizing<String>> {
    rpassword::prompt_password(prompt).map(Zeroizing::new).with_context(|| {
        format!(
            "cannot prompt for the passphrase; use a terminal or set {PASSPHRASE_FILE_VARIABLE}"
        )
    })
}

fn read_passphrase_file(path: &Path) -> Result<Zeroizing<String>> {
    read_passphrase_line(File::open(path)?)
}

fn read_passphrase_line(reader: impl Read) -> Result<Zeroizing<String>> {
    let mut text = Zeroizing::new(String::with_capacity(MAX_TEXT_BYTES + 1));
    reader.take(MAX_TEXT_BYTES as u64 + 1).read_to_string(&mut text)?;
    ensure!(text.len() <= MAX_TEXT_BYTES, "the file exceeds {MAX_TEXT_BYTES} bytes");
    let passphrase = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        !passphrase.contains(|character: char| character.is_control() && character != '\t'),
        "the file must hold one line of UTF-8 text without control characters"
    );
    Ok(Zeroizing::new(passphrase.to_owned()))
}

/// Reads a recovery phrase from standard input.
pub fn read_recovery_phrase() -> Result<Secret> {
    Ok(parse_recovery_phrase(&read_words("recovery phrase", RECOVERY_WORD_COUNT)?)?)
}

/// Reads a release code from standard input.
pub fn read_release_code() -> Result<ReleaseCode> {
    Ok(ReleaseCode::parse(&read_words("release code", RELEASE_CODE_WORD_COUNT)?)?)
}

/// Reads a check-in key from standard input.
pub fn read_check_in_key() -> Result<CheckInWords> {
    Ok(CheckInWords::parse(&read_words("check-in key", CHECK_IN_KEY_WORD_COUNT)?)?)
}

/// On a terminal it stops at the line with the last word, or at an empty line.
fn read_words(subject: &str, word_count: usize) -> Result<Zeroizing<String>> {
    let is_terminal = stdin().is_terminal();
    if is_terminal {
        print_progress(&format!("Type the {word_count} words of the {subject}:"));
    }
    let mut text = Zeroizing::new(String::with_capacity(MAX_TEXT_BYTES));
    let mut reader = stdin().lock().take(MAX_TEXT_BYTES as u64);
    loop {
        let line_bytes =
            reader.read_line(&mut text).with_context(|| format!("cannot read the {subject}"))?;
        let is_complete = split_recovery_words(&text).count() >= word_count;
        if line_bytes == 0 || is_terminal && (is_complete || line_bytes == 1) {
            return Ok(text);
        }
    }
}

/// Returns `argument`, or for `-` reads an invitation or a join code, which then reaches no shell history.
pub fn read_invitation(argument: String) -> Result<Zeroizing<String>> {
    let result = match argument.as_str() {
        "-" if stdin().is_terminal() => rpassword::prompt_password("Paste the code: "),
        "-" => std::io::read_to_string(stdin().take(MAX_TEXT_BYTES as u64)),
        _ => Ok(argument),
    };
    result.map(Zeroizing::new).context("cannot read the code")
}

/// Asks `question` if standard input is a terminal, and fails unless the answer is yes.
pub fn ask_confirmation(question: &str) -> Result<()> {
    ask_question(&format!("{question} [y/N]"))?.map_or(Ok(()), |answer| require_yes(&answer))
}

/// Returns the answer in lowercase, or `None` unless standard input is a terminal.
pub fn ask_question(question: &str) -> Result<Option<String>> {
    if !stdin().is_terminal() {
        return Ok(None);
    }
    print_progress(question);
    let mut answer = String::new();
    stdin().lock().take(MAX_TEXT_BYTES as u64).read_line(&mut answer)?;
    Ok(Some(answer.trim().to_lowercase()))
}

pub fn require_yes(answer: &str) -> Result<()> {
    ensure!(matches!(answer, "y" | "yes"), "cancelled; nothing was changed");
    Ok(())
}
