//! Man pages, shell completions and usage errors for scripts.

use super::machine::Machine;
use crate::command_line::support::CommandAssertions;

#[test]
fn man_pages_and_completions_cover_nested_commands() {
    let machine = Machine::new("programmer");
    machine.build_command("tiwa man-pages man").expect_json(0);
    assert!(machine.read_file("man/tiwa-peer-init.1").contains(r"max\-monthly\-traffic"));
    assert!(machine.read_file("man/tiwa-network-propose-set-quota.1").contains("QUOTA"));
    for shell in ["bash", "Zsh", "fish"] {
        let result = machine.build_command("tiwa completions").arg(shell).expect_json(0);
        assert!(result["script"].as_str().unwrap().contains("max-monthly-traffic"));
    }
}

#[test]
fn parser_errors_are_json_on_request() {
    let machine = Machine::new("programmer");
    let result = machine.build_command("tiwa peer init --advertise nowhere").expect_json(2);
    assert_eq!(result["error"]["kind"], "usage");
    assert!(result["error"]["message"].as_str().unwrap().contains("a host name or"));
    machine.build_command("tiwa get -- name --json").expect_error(2, "unexpected argument");
}
