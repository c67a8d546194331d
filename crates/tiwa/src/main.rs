//! The `tiwa` command line.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};
use tiwa::{
    commands::{
        check_in::{self, CheckInArguments},
        cluster::{self, ClusterCommand},
        contacts::{self, ContactCommand},
        demo,
        device::{self, PhraseCommand},
        failure::UsageError,
        inbox::{self, InboxArguments},
        init::{self, InitArguments},
        manual,
        operator::{
            group::{self, GroupArguments},
            network::{self, NetworkCommand},
            peer::{self, PeerArguments},
        },
        output::{Report, print_outcome},
        put::{self, PutArguments},
        records::{self, GetArguments, ListArguments, MoveArguments, RemoveArguments},
        release::{self, ReleaseCommand},
        reminders::{self, ReminderCommand},
        session::Session,
        tokens::{self, TokensArguments},
    },
    ui,
};

const AFTER_HELP: &str = "\
Environment:
  TIWA_HOME             State directory [default: ~/.tiwa]
  TIWA_PASSPHRASE_FILE  File that holds the passphrase, instead of the prompt

Exit codes:
  0 done, 1 error, 2 usage, 3 not found (confirmed by a quorum),
  4 refused or outcome unknown (safe to retry), 5 too late, the release has fired,
  6 the peer had to leave";

/// Saves and reads records anonymously on a network of untrusted peers.
#[derive(Parser)]
#[command(version, after_help = AFTER_HELP, args_override_self = true)]
struct Arguments {
    /// Print the result or the error as one JSON object on standard output
    #[arg(long, global = true)]
    json: bool,
    /// Do not ask for confirmation
    #[arg(long, short, global = true)]
    yes: bool,
    /// Connect only through this SOCKS5 proxy, or directly for `none`; init stores it
    #[arg(long, global = true, env = "TIWA_PROXY", value_name = "IP:PORT", value_parser = tiwa_client::parse_proxy)]
    proxy: Option<ProxyArgument>,
    #[command(subcommand)]
    command: Command,
}

/// The alias stops the parser from making the value of `--proxy` optional.
type ProxyArgument = Option<SocketAddr>;

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(ClientCommand),
    /// Operate a volunteer's peer
    Peer(PeerArguments),
    /// Print the completion script for a shell
    Completions {
        /// The shell that will load the script
        #[arg(ignore_case = true)]
        shell: clap_complete::Shell,
    },
    /// Write a man page for every command
    ManPages {
        /// The directory for the pages
        #[arg(value_name = "DIR")]
        output_directory: PathBuf,
    },
}

/// The commands that run on this module's Tokio runtime. A peer builds its own.
#[derive(Subcommand)]
enum ClientCommand {
    /// On a temporary cluster: save a record, kill 2 of its members, read it, release it
    Demo,
    /// Create this device's state, for a new owner or from a recovery phrase
    Init(InitArguments),
    /// Show, confirm or replace the recovery phrase
    #[command(subcommand)]
    Phrase(PhraseCommand),
    /// Change this device's passphrase; without a terminal, standard input has the new one
    Passphrase,
    /// Erase this device's keys and state; records and releases stay on the network
    Wipe,
    /// Save files or directories of up to 8 GiB, each as a record
    Put(PutArguments),
    /// Read the latest version of a record, or one path of a directory
    Get(GetArguments),
    /// List the records, or the entries of a directory
    Ls(ListArguments),
    /// Rename a record, and keep its release
    Mv(MoveArguments),
    /// Remove a record
    Rm(RemoveArguments),
    /// Set, list or cancel releases, which fire unless you check in
    #[command(subcommand)]
    Release(ReleaseCommand),
    /// Postpone every pending release to its interval from now
    CheckIn(CheckInArguments),
    /// Get desktop notifications of deadlines, from a user service that has no key
    #[command(subcommand)]
    Reminders(ReminderCommand),
    /// Show, add or refill the storage tokens that new records need
    Tokens(TokensArguments),
    /// Print the address with which others release records to you
    Address,
    /// Collect what was released to you
    Inbox(InboxArguments),
    /// Name recipients and senders
    #[command(subcommand)]
    Contact(ContactCommand),
    /// Use records, releases and the inbox in a web browser
    Ui(ui::UiArguments),
    /// Run a cluster of peers on this machine
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Use a partner group's key: sign, admit, revoke and invite
    Group(GroupArguments),
    /// Found, inspect and change a network of partner groups
    #[command(subcommand)]
    Network(NetworkCommand),
}

async fn run_client_command(command: ClientCommand, session: &mut Session) -> Result<Report> {
    match command {
        ClientCommand::Demo => demo::run_demo(session).await,
        ClientCommand::Init(arguments) => init::create_state(arguments, session).await,
        ClientCommand::Phrase(command) => device::run_phrase_command(command, session).await,
        ClientCommand::Passphrase => device::change_passphrase(session),
        ClientCommand::Reminders(command) => reminders::run_command(command, session).await,
        ClientCommand::Wipe => device::wipe_state(session),
        ClientCommand::Put(arguments) => put::put_records(arguments, session).await,
        ClientCommand::Get(arguments) => records::get_record(arguments, session).await,
        ClientCommand::Ls(arguments) => records::list_records(arguments, session).await,
        ClientCommand::Mv(arguments) => records::move_record(arguments, session).await,
        ClientCommand::Rm(arguments) => records::remove_record(arguments, session).await,
        ClientCommand::Release(command) => release::run_command(command, session).await,
        ClientCommand::CheckIn(arguments) => check_in::check_in(arguments, session).await,
        ClientCommand::Tokens(arguments) => tokens::run_command(arguments, session).await,
        ClientCommand::Address => inbox::show_address(session),
        ClientCommand::Inbox(arguments) => inbox::collect_releases(arguments, session).await,
        ClientCommand::Contact(command) => contacts::run_command(command, session),
        ClientCommand::Ui(arguments) => ui::serve_page(arguments, session).await,
        ClientCommand::Cluster(command) => cluster::run_command(command, session).await,
        ClientCommand::Group(arguments) => group::run_command(arguments, session).await,
        ClientCommand::Network(command) => network::run_command(command).await,
    }
}

/// A core dump would write seeds, shares and plaintext to the disk.
fn disable_core_dumps() -> nix::Result<()> {
    // Linux ignores `RLIMIT_CORE` if it pipes dumps to a program.
    #[cfg(target_os = "linux")]
    return nix::sys::prctl::set_dumpable(false);
    #[cfg(not(target_os = "linux"))]
    nix::sys::resource::setrlimit(nix::sys::resource::Resource::RLIMIT_CORE, 0, 0)
}

fn run_command(command: Command, session: &mut Session) -> Result<Report> {
    disable_core_dumps().context("cannot disable core dumps")?;
    match command {
        Command::Peer(_) | Command::Client(ClientCommand::Group(_) | ClientCommand::Network(_))
            if session.proxy.flatten().is_some() =>
        {
            let message = "peer, group and network commands connect directly; pass --proxy none to allow that";
            Err(UsageError(message.to_owned()).into())
        }
        Command::Peer(arguments) => peer::run_command(arguments, session),
        Command::Completions { shell } => manual::generate_completions(Arguments::command(), shell),
        Command::ManPages { output_directory } => {
            manual::write_man_pages(Arguments::command(), &output_directory)
        }
        Command::Client(command) => {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let result = run_client_command(command, session).await;
                session.close_vault().await;
                result
            })
        }
    }
}

fn main() -> ExitCode {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() && options.any(|option| option == "--json") => {
            let message = error.to_string().trim_start_matches("error: ").trim_end().to_owned();
            return print_outcome(Err(UsageError(message).into()), &Session::new(true, false));
        }
        Err(error) => error.exit(),
    };
    let mut session = Session::new(arguments.json, arguments.yes);
    session.proxy = arguments.proxy;
    let result = run_command(arguments.command, &mut session);
    print_outcome(result, &session)
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use super::*;

    /// Returns the text between each "`tiwa " and the next backtick, in the files below `path`.
    fn list_quoted_commands(path: &Path) -> Vec<String> {
        if let Ok(entries) = fs::read_dir(path) {
            return entries
                .flat_map(|entry| list_quoted_commands(&entry.unwrap().path()))
                .collect();
        }
        let text = fs::read_to_string(path).unwrap();
        let quotes = text.split("`tiwa ").skip(1).filter_map(|rest| rest.split_once('`'));
        quotes.map(|(command, _)| command.replace("\\\n", "")).collect()
    }

    #[test]
    fn every_suggested_command_with_a_placeholder_parses() {
        let mut commands = list_quoted_commands(Path::new("src/commands"));
        commands.retain(|command| command.contains(char::is_uppercase));
        assert!(commands.len() > 10);
        for command in commands {
            let words = command.split_whitespace().map(|word| word.replace("DURATION", "1h"));
            if let Err(error) =
                Arguments::try_parse_from(["tiwa".to_owned()].into_iter().chain(words))
            {
                panic!("`{command}` does not parse: {error}");
            }
        }
    }
}
