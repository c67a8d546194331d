//! Consent from the page: a request returns its warnings, and the page repeats it with them.

use anyhow::Result;
use serde_json::{Value, json};
use tiwa_client::{Vault, vault::VaultError};

use crate::commands::{consent::describe_hazard, contacts::load_contacts_for_display};

/// Returns a handle that accepts only the hazards whose text is in `accepted_warnings`.
pub fn attach_consent(vault: &Vault, accepted_warnings: Vec<String>) -> Vault {
    let contacts = load_contacts_for_display(vault);
    vault.with_consent_handler(move |hazards| {
        hazards.iter().all(|hazard| accepted_warnings.contains(&describe_hazard(hazard, &contacts)))
    })
}

/// Converts a lack of consent into the response that `runWithConsent` in `page/consent.js` expects.
pub fn request_missing_consent(vault: &Vault, result: Result<Value>) -> Result<Value> {
    let error = result.as_ref().err().and_then(|error| error.downcast_ref());
    let Some(VaultError::ConsentRequired(hazards)) = error else { return result };
    let contacts = load_contacts_for_display(vault);
    let warnings = hazards.iter().map(|hazard| describe_hazard(hazard, &contacts));
    Ok(json!({ "unaccepted_warnings": Vec::from_iter(warnings) }))
}
