//! The commands for an owner who is away, or whose secrets are stolen.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
    thread,
};

use serde_json::{Value, json};

use super::{
    releases::{get_address, list_states, wait_for_inbox},
    support::{CommandAssertions, Device, TestNetwork},
};

fn create_owner_with_release(network: &TestNetwork, interval: &str) -> (Device, String) {
    let (owner, phrase) = network.create_owner();
    owner.build_put("secret-name", "text").expect_exit(0);
    let set = format!("release set secret-name -y --after {interval} --to {}", get_address(&owner));
    owner.build_command(&set).expect_exit(0);
    (owner, phrase)
}

fn read_deadline_ms(owner: &Device) -> i64 {
    let listing = owner.build_command("release list").expect_json(0);
    listing["releases"][0]["deadline_unix_ms"].as_i64().unwrap()
}

fn use_key_and_postponement(network: &TestNetwork) {
    let (owner, phrase) = create_owner_with_release(network, "2d");
    let result = owner.build_command("release key").expect_json(0);
    let (key, guest) = (result["check_in_key"].as_str().unwrap(), network.create_blank_device());
    let build_check_in = |device: &Device, text: &str| {
        let mut command = device.build_command("check-in --key --network network.toml");
        command.set_input(text);
        command
    };
    let (deadline_ms, other_words) = (read_deadline_ms(&owner), key.split_once(' ').unwrap().1);
    for (text, expected) in [
        (other_words, "has 11 words"),
        (&format!("qqqq {other_words}"), "word 1 of the check-in key"),
        (&("abandon ".repeat(11) + "about"), "fails its checksum"),
        (&phrase, "has 24 words"),
    ] {
        build_check_in(&guest, text).expect_error(1, expected);
    }
    assert_eq!(read_deadline_ms(&owner), deadline_ms);
    let result = build_check_in(&guest, &key.to_uppercase().replace(' ', ",\n")).expect_json(0);
    assert_eq!(list_states(&result), [("release 1", "saved")]);
    assert!(!result.to_string().contains("age1") && !guest.get_path("home").exists());
    build_check_in(&owner, key).expect_exit(0);

    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(21 * 24);
    let postponement = format!("check-in --until {}", until.strftime("%FT%TZ"));
    owner.build_command("check-in --until 2020-01-01T00:00:00Z").expect_error(2, "already passed");
    guest.build_command(&postponement).arg("--key").expect_error(2, "cannot be used with");
    owner.build_command(&postponement).expect_exit(0);
    assert_eq!(owner.build_command("release key --revoke").expect_json(0)["revoked"], true);
    assert!((-1000..700_000).contains(&(read_deadline_ms(&owner) - until.as_millisecond())));
    assert_eq!(build_check_in(&guest, key).expect_json(1)["error"]["kind"], "wrong_key");
}

fn replace_passphrase_and_phrase(network: &TestNetwork) {
    let (owner, old_phrase) = create_owner_with_release(network, "2d");
    owner.build_command("contact add Bisi --address").arg(get_address(&owner)).expect_exit(0);
    owner.build_command("passphrase").set_input("short").expect_error(1, "fewer than 8");
    owner.build_command("passphrase").set_input("second passphrase\n").expect_exit(0);
    owner.build_command("address").expect_error(1, "passphrase is wrong");
    fs::write(owner.get_path("passphrase"), "second passphrase").unwrap();

    let deadline_ms = read_deadline_ms(&owner);
    let unconfirmed = owner.build_command("phrase replace").expect_json(1);
    let phrase = unconfirmed["recovery_phrase"].as_str().unwrap();
    owner
        .build_command("phrase replace")
        .set_input(&old_phrase)
        .expect_error(1, "nothing has moved");
    let result = owner.build_command("phrase replace").set_input(phrase).expect_json(0);
    assert_eq!(
        (&result["record_count"], &result["address"]),
        (&json!(1), &json!(get_address(&owner)))
    );
    assert!(owner.build_command("contact list").expect_json(0).to_string().contains("Bisi"));
    let recovered = network.recover_device(phrase);
    assert_eq!(
        (recovered.get_content("secret-name"), read_deadline_ms(&recovered)),
        (b"text".into(), deadline_ms)
    );
    let thief = network.recover_device(&old_phrase);
    thief.build_command("get secret-name").expect_exit(3);
    assert_eq!(thief.build_command("release list").expect_json(0)["releases"], json!([]));
}

/// Runs `arguments` with stand-ins for `systemctl` and `notify-send`, which print their arguments.
fn build_desktop_command(device: &Device, arguments: &str) -> Command {
    let mut command = device.build_command(arguments);
    command.env("PATH", device.get_path("bin")).env("XDG_CONFIG_HOME", device.get_path("config"));
    command
}

fn receive_reminders(network: &TestNetwork) {
    let (owner, _) = create_owner_with_release(network, "2d");
    fs::create_dir(owner.get_path("bin")).unwrap();
    build_desktop_command(&owner, "reminders on").expect_error(1, "reminders are NOT on");
    let read_status = || {
        let mut command = build_desktop_command(&owner, "reminders status");
        command.env_remove("TIWA_PASSPHRASE_FILE").expect_json(0)
    };
    assert_eq!(read_status()["enabled"], false);
    for name in ["bin/systemctl", "bin/notify-send"] {
        std::os::unix::fs::symlink("/bin/echo", owner.get_path(name)).unwrap();
    }
    build_desktop_command(&owner, "reminders on").expect_exit(0);
    let list_units =
        || Vec::from_iter(fs::read_dir(owner.get_path("config/systemd/user")).unwrap());
    let unit = fs::read_to_string(list_units()[0].as_ref().unwrap().path()).unwrap();
    assert!(unit.contains("reminders run") && !unit.contains("PASSPHRASE"), "{unit}");

    // Every command updates the stored deadline.
    owner.build_command("release set secret-name -y --after 8d").expect_exit(0);
    let stored = &read_status()["deadlines"][0];
    let [deadline_ms, warning_ms] =
        ["deadline_unix_ms", "warning_unix_ms"].map(|it| stored[it].as_i64().unwrap());
    assert!(
        deadline_ms.abs_diff(read_deadline_ms(&owner)) < 600_000
            && deadline_ms - warning_ms == 2 * 86_400_000
    );
    let file = owner.get_path("home/reminders").metadata().unwrap();
    assert!(file.len() < 20 && file.permissions().mode() & 0o777 == 0o600);

    super::support::compile_clock_library(&owner.get_path("clock_offset.so"));
    let mut command = build_desktop_command(&owner, "reminders run");
    command.env("LD_PRELOAD", owner.get_path("clock_offset.so")).env("CLOCK_OFFSET_S", "604800");
    let mut service =
        command.env_remove("TIWA_PASSPHRASE_FILE").stdout(Stdio::piped()).spawn().unwrap();
    let notification = BufReader::new(service.stdout.take().unwrap()).lines().next();
    build_desktop_command(&owner, "wipe --yes").expect_exit(0);
    assert!(service.wait().unwrap().success() && list_units().is_empty());
    assert!(notification.unwrap().unwrap().contains("Tiwa Check in within"));
}

fn run_command_for_an_arrival(network: &TestNetwork) {
    const NAME: &str = "$(touch${IFS}injected);`touch${IFS}injected`";
    let ((owner, _), (recipient, _)) = (network.create_owner(), network.create_owner());
    owner.build_put(NAME, "first").expect_exit(0);
    let script =
        r#"cat >> arrivals; env > "variables"; ls "$TIWA_RELEASE_DIRECTORY" && echo ran; false"#;
    let mut command = recipient.build_command("inbox --watch --json --exec");
    let mut watcher =
        command.arg(script).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let set = format!("release set {NAME} -y --after 30s --to {}", get_address(&recipient));
    owner.build_command(&set).expect_exit(0);
    let release = wait_for_inbox(&recipient, "inbox -o other");
    let mut lines = BufReader::new(watcher.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "ran") && lines.any(|line| line.contains("--exec failed")));
    watcher.kill().unwrap();
    watcher.wait().unwrap();
    recipient.build_command("inbox --exec").arg(script).output().unwrap();
    let arrival: Value =
        serde_json::from_slice(&fs::read(recipient.get_path("arrivals")).unwrap()).unwrap();
    assert_eq!((&arrival["id"], &arrival["name"]), (&release["id"], &json!(NAME)));
    let variables = fs::read_to_string(recipient.get_path("variables")).unwrap();
    assert!(!variables.contains("injected") && !recipient.get_path("injected").exists());

    let edit = owner.build_put(&format!("{NAME} --overwrite"), "second").expect_json(0);
    assert_eq!((&edit["fired_names"], &edit["has_release"]), (&json!([NAME]), &json!(false)));
    assert_eq!(list_states(&owner.build_command("release list").expect_json(0)), [(NAME, "fired")]);
    assert_eq!(owner.get_content(NAME), b"second");
    let path = wait_for_inbox(&recipient, "inbox -o later")["path"].as_str().unwrap().to_owned();
    assert_eq!(fs::read(recipient.get_path(&path)).unwrap(), b"first");
}

/// The scenarios share one cluster, and each has its own owner.
#[test]
fn owner_prepares_for_an_absence_and_recovers_from_a_compromise() {
    let network = &TestNetwork::start();
    thread::scope(|scope| {
        scope.spawn(|| run_command_for_an_arrival(network));
        use_key_and_postponement(network);
        replace_passphrase_and_phrase(network);
        receive_reminders(network);
    });
}
