//! Hides secrets in the messages and names that the core makes.

use bytes::Bytes;
use offshoot_commands::{SecretForms, masked};
use std::sync::Arc;

/// It also closes this engine's memory to its commands, which may not have been given those secrets.
pub fn make_mask(secrets: &[Bytes]) -> offshoot_core::Mask {
    if !secrets.is_empty() {
        offshoot_os::supervise::conceal_memory();
    }
    let forms = Arc::new(SecretForms::new(secrets));
    Box::new(move |text| masked_message(text, &forms).into())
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
