//! Describes hazards, and asks for consent to them.

use std::io::{IsTerminal, stdin};

use tiwa_client::{
    Vault,
    vault::{Hazard, ReleaseTerms},
};

use super::{
    contacts::{ContactList, load_contacts_for_display},
    deadline::format_duration,
    input::ask_confirmation,
    output::print_progress,
};

/// Returns a handle that prints each hazard. Only `--yes` or an answer on a terminal accepts it.
pub fn attach_consent_prompt(vault: &Vault, is_confirmed: bool) -> Vault {
    let contacts = load_contacts_for_display(vault);
    vault.with_consent_handler(move |hazards| {
        for hazard in hazards {
            print_progress(&format!("warning: {}", describe_hazard(hazard, &contacts)));
        }
        is_confirmed || (stdin().is_terminal() && ask_confirmation("Continue?").is_ok())
    })
}

pub fn describe_hazard(hazard: &Hazard, contacts: &ContactList) -> String {
    match hazard {
        Hazard::UnseenRelease(terms) => format!(
            "this affects a release that this device has not shown you: {}",
            describe_terms(terms, contacts)
        ),
        Hazard::DroppedRelease(terms) => format!(
            "the record is unconfirmed, so overwriting it cancels this release: {}",
            describe_terms(terms, contacts)
        ),
        Hazard::UnreadContent => {
            "this device has not read the saved content, which may have edits from another device"
                .to_owned()
        }
        Hazard::OutdatedContent => {
            "this confirms the surviving content, although the network may have lost a later version".to_owned()
        }
        Hazard::EmptyReplacement => {
            "the new content is empty, and the saved content is not".to_owned()
        }
        Hazard::FileReplacesDirectory => {
            "a file replaces the saved directory and all its files".to_owned()
        }
        Hazard::DirectoryReplacesFile => "a directory replaces the saved file".to_owned(),
    }
}

fn describe_terms(terms: &ReleaseTerms, contacts: &ContactList) -> String {
    let recipients =
        terms.note.recipients.iter().map(|recipient| contacts.describe_recipient(recipient));
    format!(
        "after {} without a check-in, the record's latest content goes {} to {}",
        format_duration(terms.interval_ms),
        if terms.note.is_anonymous { "anonymously" } else { "with your fingerprint" },
        Vec::from_iter(recipients).join(", ")
    )
}
