//! The groups name issuers and invite a user, whose devices then spend the invitation.

use std::process::Command;

use super::{founding::Partners, machine::Machine};
use crate::command_line::support::CommandAssertions;

/// A user's machine.
pub struct Device(Machine);

impl Device {
    pub fn new(partners: &Partners) -> Self {
        let machine = Machine::new("user");
        partners.coordinator.send_file("network.toml", &machine, "network.toml");
        machine.write_file("passphrase", "test passphrase");
        Self(machine)
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = self.0.build_command(&format!("tiwa {arguments}"));
        command.env("TIWA_HOME", "home").env("TIWA_PASSPHRASE_FILE", "passphrase");
        command
    }
}

impl Partners {
    /// Names the last peer of each group in `group_indexes`, which is a storage peer.
    pub fn name_issuers(&self, group_indexes: &[usize]) {
        let file_names = group_indexes.iter().map(|&index| {
            let (peer, file_name) =
                (self.groups[index].peers.last().unwrap(), format!("issuer-{index}.toml"));
            peer.follow_guide("tiwa peer export-issuer").expect_json(0);
            peer.send_file("issuer.toml", &self.coordinator, &file_name);
            file_name
        });
        self.decide_change(&format!("set-issuers {}", file_names.collect::<Vec<_>>().join(" ")));
    }

    pub fn create_invitation(&self, quota: u32) -> String {
        let mut command = self.groups[0].administrator.follow_guide("tiwa group invite");
        let result = command.args(["--quota", &quota.to_string()]).expect_json(0);
        result["code"].as_str().unwrap().to_owned()
    }

    /// Returns a device that has saved `first` and has 3 tokens left, and its recovery phrase.
    pub fn invite_user(&self) -> (Device, String) {
        let (device, code) = (Device::new(self), self.create_invitation(5));
        let build_init = || device.build_command("init --network network.toml --invite");
        build_init().arg(&code[..80]).expect_error(2, "incomplete or mistyped");
        let result = build_init().arg(code.to_uppercase()).expect_json(0);
        assert_eq!(result["tokens"]["available_count"], 5);
        device.build_command("put passphrase --name first").expect_exit(0);
        device.0.write_file("large", &"a".repeat(3 << 20));
        device.build_command("put large").expect_error(1, "storage tokens, but this device");
        assert_eq!(device.build_command("tokens").expect_json(0)["available_count"], 3);
        (device, result["recovery_phrase"].as_str().unwrap().to_owned())
    }

    /// The record `first` has been through handoffs since [`Self::invite_user`].
    pub fn replace_issuer_and_recover(&self, device: &Device, phrase: &str) {
        self.name_issuers(&[2]);
        device.build_command("put passphrase --name second").expect_error(1, "tiwa tokens refill");
        assert_eq!(device.build_command("tokens refill").expect_json(0)["available_count"], 3);
        device.build_command("put passphrase --name second").expect_exit(0);

        let blank = Device::new(self);
        blank
            .build_command("init --network network.toml --recover")
            .set_input(phrase)
            .expect_exit(0);
        blank.build_command("put network.toml --name first --overwrite --yes").expect_exit(0);
        blank.build_command("rm second --yes").expect_exit(0);
        let result = blank.build_command("put passphrase --name third").expect_json(1);
        assert_eq!(result["error"]["kind"], "no_tokens");
        blank.build_command("tokens add -").set_input(self.create_invitation(2)).expect_exit(0);
        blank.build_command("put passphrase --name third").expect_exit(0);
    }
}
