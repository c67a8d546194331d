//! A machine that shares no file with any other, and runs the commands that the guides print.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::TempDir;

use crate::command_line::support::EXECUTABLE;

const GUIDES: [&str; 4] = [
    include_str!("../../../../../docs/monitoring.md"),
    include_str!("../../../../../docs/volunteers.md"),
    include_str!("../../../../../docs/partner-groups.md"),
    include_str!("../../../../../docs/recovery.md"),
];

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition stayed false");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub struct Machine {
    directory: TempDir,
    /// The value of `$NAME` or `$ADDRESS` in the guides.
    pub name: String,
    peer_process: Option<Child>,
}

impl Machine {
    pub fn new(name: impl ToString) -> Self {
        Self { directory: TempDir::new().unwrap(), name: name.to_string(), peer_process: None }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn read_file(&self, file_name: &str) -> String {
        fs::read_to_string(self.get_path(file_name)).unwrap()
    }

    pub fn write_file(&self, file_name: &str, text: &str) {
        let path = self.get_path(file_name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    #[track_caller]
    pub fn edit_file(&self, file_name: &str, old_text: &str, new_text: &str) {
        let text = self.read_file(file_name);
        assert!(text.contains(old_text), "{text}");
        self.write_file(file_name, &text.replacen(old_text, new_text, 1));
    }

    /// Copies a file as if it were pasted from an indented message into a Windows editor.
    pub fn send_file(&self, file_name: &str, receiver: &Self, received_name: &str) {
        let text = self.read_file(file_name).replace('\n', " \r\n  ");
        receiver.write_file(received_name, &format!("\u{feff}\r\n{text}"));
    }

    /// Sends a file into the directory in which `receiver` collects one from each sender.
    pub fn submit_file(&self, file_name: &str, receiver: &Self, directory_name: &str) {
        self.send_file(file_name, receiver, &format!("{directory_name}/{}.toml", self.name));
    }

    /// Builds a shell command. Further arguments are appended to `command_line`.
    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &format!("exec {command_line} \"$@\""), "sh"]);
        command.env("PATH", Path::new(EXECUTABLE).parent().unwrap());
        command.env("TIWA_PEER_CONFIG", "peer.toml");
        command.env("NAME", &self.name).env("ADDRESS", &self.name);
        command.current_dir(&self.directory).stdin(Stdio::null());
        command
    }

    /// Builds the shortest command in the guides that starts with `prefix`.
    #[track_caller]
    pub fn follow_guide(&self, prefix: &str) -> Command {
        let lines = GUIDES.iter().flat_map(|guide| guide.lines()).map(str::trim);
        let line = lines.filter(|line| line.starts_with(prefix)).min_by_key(|line| line.len());
        self.build_command(line.expect("a guide has the command"))
    }

    pub fn start_peer(&mut self) {
        self.start_peer_executable(EXECUTABLE);
    }

    pub fn start_peer_executable(&mut self, executable: &str) {
        let mut command = self.build_command(r#""$EXECUTABLE" peer run"#);
        self.start_peer_command(command.env("EXECUTABLE", executable));
    }

    pub fn start_peer_command(&mut self, command: &mut Command) {
        let log = File::create(self.get_path("peer.log")).unwrap();
        let process = command.stderr(log).spawn().unwrap();
        assert!(self.peer_process.replace(process).is_none());
    }

    /// Stops the peer as systemd does.
    pub fn stop_peer(&mut self) {
        let pid = self.peer_process.as_ref().unwrap().id();
        kill(Pid::from_raw(pid as i32), Signal::SIGTERM).unwrap();
        self.expect_peer_exit(0);
    }

    /// Waits for the peer to exit, asserts its exit code and returns its log.
    #[track_caller]
    pub fn expect_peer_exit(&mut self, exit_code: i32) -> String {
        wait_until(|| self.peer_process.as_mut().unwrap().try_wait().unwrap().is_some());
        let exit_status = self.peer_process.take().unwrap().wait().unwrap();
        let log = self.read_file("peer.log");
        assert_eq!(exit_status.code(), Some(exit_code), "{log}");
        log
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if let Some(process) = &mut self.peer_process {
            let _ = process.kill().and_then(|()| process.wait());
            if std::thread::panicking() {
                let log = fs::read_to_string(self.get_path("peer.log")).unwrap_or_default();
                println!("log of {}:\n{log}", self.name);
            }
        }
    }
}
