//! Hides secrets in the messages and names that the core makes.

use bytes::Bytes;
use offshoot_commands::{SecretForms, masked};
use offshoot_core::Secrets;
use offshoot_graph::UNKNOWN_SECRET;
use offshoot_run::secret_history::{Recalled, SecretHistory};
use offshoot_storage::Store;
use std::path::Path;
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
/// A root that `only_ends` the run isn't refused for the lack of them, which would leave its clean-up undone. It masks everything.
pub fn with_earlier_secrets(
    mut secrets: Secrets,
    history: Option<SecretHistory>,
    store: &Store,
    only_ends: bool,
) -> Result<Secrets, offshoot_run::Error> {
    let Some(history) = history else { return Ok(secrets) };
    let Recalled { earlier, note } = match history.recall(store.secrets_note(), &secrets) {
        Err(_) if only_ends => Recalled { earlier: vec![UNKNOWN_SECRET.into()], note: None },
        recalled => recalled?,
    };
    if let Some(note) = note {
        store.note_secrets(note).map_err(offshoot_run::Error::of_fault)?;
    }
    secrets.extend((0..).zip(earlier).map(|(number, value)| (format!("earlier:{number}").into(), value.into())));
    crate::outward::hide(&secrets);
    store.set_mask(crate::outward::text);
    Ok(secrets)
}

/// Hides secrets, with their earlier values, in the message of a root that is refused before it has its mask.
pub fn masked_refusal(message: String, secrets: &Secrets, history: &SecretHistory, state: &Path) -> String {
    let recalled =
        offshoot_storage::secrets_note(state).ok().and_then(|note| history.recall(note.as_deref(), secrets).ok());
    let earlier = recalled.map_or(vec![UNKNOWN_SECRET.into()], |it| it.earlier);
    masked_ending(message, "", &Vec::from_iter(secrets.values().cloned().chain(earlier.into_iter().map(Bytes::from))))
}

/// Hides secrets in the run's last message. Its start may be what the root was `told` of the run's end, which holds no data.
pub fn masked_ending(message: String, told: &str, secrets: &[Bytes]) -> String {
    if !secrets.iter().any(|secret| secret == UNKNOWN_SECRET) {
        return masked_message(message.into(), &SecretForms::new(secrets).into());
    }
    let withheld = "all else is withheld, since a secret has changed and the run's key is missing";
    match message.strip_prefix(told) {
        Some("") => message,
        _ => format!("{told}\n{withheld}").trim_start().into(),
    }
}

/// Hides secrets in a failure's message, which may quote data. A quotation that was cut short may end in the start
/// of one.
fn masked_message(message: Bytes, forms: &Arc<SecretForms>) -> String {
    const CUT: &str = "\"...";
    // A whole secret may hold that mark.
    let message = String::from_utf8_lossy(&masked(message, forms)).into_owned();
    let parts = message.split(CUT).map(|part| masked(part.to_owned().into(), forms));
    String::from_utf8_lossy(&Vec::from_iter(parts).join(CUT.as_bytes())).into()
}
