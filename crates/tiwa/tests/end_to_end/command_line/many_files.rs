//! 200 small files on a 50 Mbit/s link with a round trip of 80 ms, each saved as a record.

use std::fs;

use super::{
    large_directory::{measure_command, start_reference_proxy},
    support::{CommandAssertions, TestNetwork, generate_content},
};

#[test]
#[ignore = "a measurement; with --nocapture it prints the time and the bytes of each command"]
fn small_files_are_saved_as_200_records() {
    let (network, proxy) = (TestNetwork::start(), start_reference_proxy());
    let (laptop, phrase) = network.create_owner();
    let names = Vec::from_iter((2000..2200).map(|byte_count| byte_count.to_string()));
    for name in &names {
        fs::write(laptop.get_path(name), generate_content(name.parse().unwrap())).unwrap();
    }
    measure_command(&laptop, &proxy, "passphrase only", "ls --cached");
    measure_command(&laptop, &proxy, "200 files", &format!("put {}", names.join(" ")));
    measure_command(
        &laptop,
        &proxy,
        "200 overwrites",
        &format!("put --overwrite {}", names.join(" ")),
    );
    let desktop = network.recover_device(&phrase);
    let listing = desktop.build_command("ls").expect_exit(0).stdout;
    assert!(str::from_utf8(&listing).unwrap().lines().eq(names.iter().map(String::as_str)));
    assert!(desktop.get_content("2199") == generate_content(2199));
}
