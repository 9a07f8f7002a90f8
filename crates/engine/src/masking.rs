//! Hides secrets in the messages and names that the core makes.

use bytes::Bytes;
use offshoot_commands::{SecretForms, masked};
use offshoot_core::{Outcome, Secrets};
use offshoot_run::secret_history::{Recalled, SecretHistory};
use offshoot_storage::Store;
use std::sync::Arc;

/// It also closes this engine's memory to its commands, which may not have been given those secrets.
pub fn make_mask(secrets: &[Bytes]) -> offshoot_core::Mask {
    if !secrets.is_empty() {
        offshoot_os::supervise::conceal_memory();
    }
    let forms = Arc::new(SecretForms::new(secrets));
    Box::new(move |text| masked_message(text, &forms).into())
}

/// Adds the values that have since been replaced, at places that no parameter can name, and notes the present ones.
/// A root that `only_ends` the run gives no saved data to any command, so it can do without them.
pub fn with_earlier_secrets(
    mut secrets: Secrets,
    history: Option<SecretHistory>,
    store: &Store,
    only_ends: bool,
) -> Result<Secrets, String> {
    let Some(history) = history else { return Ok(secrets) };
    let Recalled { earlier, note } = match history.recall(store.secrets_note(), &secrets) {
        Err(_) if only_ends => return Ok(secrets),
        recalled => recalled.map_err(|error| error.to_string())?,
    };
    if let Some(note) = note {
        store.note_secrets(note).map_err(|fault| Outcome::from(fault).message)?;
    }
    secrets.extend((0..).zip(earlier).map(|(number, value)| (format!("earlier:{number}").into(), value.into())));
    Ok(secrets)
}

/// Hides secrets in a failure's message, which may quote data. A quotation that was cut short may end in the start
/// of one.
pub fn masked_message(message: Bytes, forms: &Arc<SecretForms>) -> String {
    const CUT: &str = "\"...";
    // A whole secret may hold that mark.
    let message = String::from_utf8_lossy(&masked(message, forms)).into_owned();
    let parts = message.split(CUT).map(|part| masked(part.to_owned().into(), forms));
    String::from_utf8_lossy(&Vec::from_iter(parts).join(CUT.as_bytes())).into()
}
