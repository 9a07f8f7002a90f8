//! Hides secrets in the messages and names that the core makes.

use bytes::Bytes;
use offshoot_commands::{SecretForms, masked, noted_secret, secret_signs};
use offshoot_core::Secrets;
use offshoot_storage::Store;
use offshoot_treatment::Fault;
use std::sync::Arc;

/// It also closes this engine's memory to its commands, which may not have been given those secrets.
pub fn make_mask(secrets: &[Bytes]) -> offshoot_core::Mask {
    if !secrets.is_empty() {
        offshoot_os::supervise::conceal_memory();
    }
    let forms = Arc::new(SecretForms::new(secrets));
    Box::new(move |text| masked_message(text, &forms).into())
}

/// Adds what the run's saved data holds of values that have since been replaced, at places that no parameter can name.
pub fn with_earlier_secrets(mut secrets: Secrets, store: &Store) -> Result<Secrets, Fault> {
    let signs = secret_signs(&Vec::from_iter(secrets.values().cloned()));
    let notes = store.look_for_secrets(signs.clone())?;
    let earlier = notes.iter().filter_map(|note| noted_secret(note)).filter(|text| !signs.contains_key(text));
    secrets.extend(earlier.enumerate().map(|(number, text)| (format!("earlier:{number}").into(), text.into())));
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
