//! Consent from the page: a request returns its warnings, and the page repeats it with them.

use anyhow::Result;
use serde_json::{Value, json};
use tiwa_client::{Vault, vault::VaultError};
use unicode_normalization::UnicodeNormalization;

use crate::commands::{consent::describe_hazard, contacts::load_contacts_for_display};

/// Returns a handle that accepts only the hazards whose text is in `accepted_warnings`.
pub fn attach_consent(vault: &Vault, accepted_warnings: Vec<String>) -> Vault {
    let contacts = load_contacts_for_display(vault);
    vault.with_consent_handler(move |hazards| {
        hazards.iter().all(|hazard| accepted_warnings.contains(&describe_hazard(hazard, &contacts)))
    })
}

/// The warning of a change to a record with a pending release, which the page's own dialog lacks if
/// its list is out of date.
pub struct ReleaseWarning<'a> {
    pub text: &'static str,
    /// Whether the page's dialog has shown it.
    pub is_shown: bool,
    pub accepted_warnings: &'a [String],
}

impl ReleaseWarning<'_> {
    /// Returns the response for `runWithConsent`, if the device knows of a pending release of `name`
    /// and the user has not seen the warning. The vault asks about any release that is new to it.
    pub fn request_consent(&self, vault: &Vault, name: &str) -> Result<Option<Value>> {
        if self.is_shown || self.accepted_warnings.iter().any(|it| it == self.text) {
            return Ok(None);
        }
        let has_pending_release = (vault.list_cached()?.iter())
            .any(|it| it.has_release && !it.is_fired && it.name.chars().eq(name.nfc()));
        Ok(has_pending_release.then(|| json!({ "unaccepted_warnings": [self.text] })))
    }
}

/// Converts a lack of consent into the response that `runWithConsent` in `page/consent.js` expects.
pub fn request_missing_consent(vault: &Vault, result: Result<Value>) -> Result<Value> {
    let error = result.as_ref().err().and_then(|error| error.downcast_ref());
    let Some(VaultError::ConsentRequired(hazards)) = error else { return result };
    let contacts = load_contacts_for_display(vault);
    let warnings = hazards.iter().map(|hazard| describe_hazard(hazard, &contacts));
    Ok(json!({ "unaccepted_warnings": Vec::from_iter(warnings) }))
}
