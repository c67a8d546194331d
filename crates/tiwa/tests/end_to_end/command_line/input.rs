//! Input as people type or paste it. No peer runs.

use super::support::{CommandAssertions, TestNetwork};

#[test]
fn put_of_the_working_directory_is_not_refused_for_its_encoding() {
    let device = TestNetwork::create().create_blank_device();
    device.build_command("put network.toml").expect_error(1, "tiwa init");
    let output = device.build_command("put .").output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!message.contains("UTF-8"), "`put .` blames the encoding: {message}");
}

#[test]
fn address_with_a_direction_mark_is_accepted_or_the_mark_is_named() {
    let (device, _) = TestNetwork::create().create_owner();
    let result = device.build_command("address").expect_json(0);
    let address = format!("\u{200e}{}", result["address"].as_str().unwrap());
    let output =
        device.build_command("contact add editor --address").arg(address).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr).to_lowercase();
    assert!(output.status.success() || message.contains("age1"), "{message}");
    assert!(
        output.status.success() || message.contains("invisible") || message.contains("u+200e"),
        "the error does not name U+200E: {message}"
    );
}

#[test]
fn recovery_phrase_is_accepted_as_its_unique_4_letter_prefixes() {
    let (device, phrase) = TestNetwork::create().create_owner();
    let prefixes: Vec<_> = phrase.split(' ').map(|word| &word[..word.len().min(4)]).collect();
    let output = device.build_command("phrase confirm").set_input(prefixes.join(" ")).output();
    device.build_command("phrase confirm").set_input(&phrase).expect_exit(0);
    assert!(output.unwrap().status.success(), "the 4-letter prefixes are refused");
}
