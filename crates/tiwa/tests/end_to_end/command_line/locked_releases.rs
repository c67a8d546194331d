//! Locked releases on the command line.

use serde_json::json;

use super::{
    releases::{get_address, list_states},
    support::{CommandAssertions, TestNetwork},
};

#[test]
fn only_the_release_code_cancels_or_extends_a_locked_release() {
    let network = TestNetwork::start();
    let (owner, phrase) = network.create_owner();
    owner.build_put("notes", "text").expect_exit(0);
    let set = format!("release set notes -y --to {} --after 2d", get_address(&owner));
    owner.build_command(&set).expect_exit(0);
    let format_time = |day_count: i64| {
        let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * day_count);
        time.strftime("%FT%TZ").to_string()
    };
    let lock = |day_count| format!("{set} --lock --final-deadline {}", format_time(day_count));
    owner.build_command(&set).arg("--lock").expect_error(2, "--final-deadline");
    owner.build_command(&lock(1)).expect_error(2, "must not be before the next deadline");
    let terms = owner.build_command(&lock(30)).expect_json(0);
    let code = terms["release_code"].as_str().unwrap();

    owner.build_command("mv notes renamed").expect_error(1, "whose name cannot change");
    let recovered = network.recover_device(&phrase);
    recovered.build_command("release cancel notes").expect_error(1, "only its release code");
    let listing = recovered.build_command("check-in").expect_json(0);
    assert_eq!(list_states(&listing), [("notes", "saved")]);
    let release = &listing["releases"][0];
    assert_eq!((&release["locked"], &release["recipients"]), (&json!(true), &json!(null)));
    assert_eq!(release["final_deadline_unix_ms"], terms["final_deadline_unix_ms"]);

    let (without_first_word, unknown_code) =
        (code.split_once(' ').unwrap().1, "abandon ".repeat(11) + "about");
    for (text, expected) in [
        (without_first_word, "has 11 words"),
        (&format!("qqqq {without_first_word}"), "word 1 of the release code"),
        (&unknown_code, "no locked release has this release code"),
        (&phrase, "has 24 words"),
    ] {
        owner
            .build_command("release cancel notes --code")
            .set_input(text)
            .expect_error(1, expected);
    }
    let extend = format!("release extend notes --code --final-deadline {}", format_time(60));
    let extended = owner.build_command(&extend).set_input(code.to_uppercase()).expect_json(0);
    let listing = recovered.build_command("release list").expect_json(0);
    assert_ne!(extended["final_deadline"], terms["final_deadline"]);
    assert_eq!(listing["releases"][0]["final_deadline"], extended["final_deadline"]);

    let mut cancel = owner.build_command("release cancel notes --code");
    assert_eq!(cancel.set_input(code).expect_json(0)["cancelled"], true);
    assert_eq!(recovered.build_command("release list").expect_json(0)["releases"], json!([]));
    assert_eq!(owner.get_content("notes"), b"text");
}
