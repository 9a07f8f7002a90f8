//! The status of a service's run.

use crate::error::Result;
use offshoot_service::model::{Run, RunStatus};
use offshoot_service::{Client, Error};
use serde_json::{Value, json};

pub async fn show(client: Client, id: &str, as_json: bool) -> Result {
    let (run, approvals) = (client.glance(id).await?, client.approvals(id).await?);
    let saved = match client.status(id, as_json).await {
        // It has saved nothing.
        Err(Error::Invalid(_)) => None,
        saved => Some(saved?),
    };
    let Run { status, message, waits_for, cancelling, .. } = &run;
    if as_json {
        let saved = saved.and_then(|saved| serde_json::from_str::<Value>(&saved).ok());
        let mut whole = saved.unwrap_or_else(|| json!({ "engines": [], "outputs": [] }));
        (whole["status"], whole["message"]) = (json!(status), json!(message));
        (whole["run"], whole["approvals"]) = (json!(run), json!(approvals));
        return crate::print(format!("{whole}\n"));
    }
    let mut lines = vec![match (waits_for, message.as_ref().filter(|message| !message.is_empty())) {
        _ if *cancelling => format!("{}, but it is being cancelled", status.name()),
        (Some(what), _) => format!("{}: it waits for {what}", status.name()),
        (_, Some(message)) if *status != RunStatus::Ended(offshoot_core::Status::Succeeded) => {
            format!("{}: {message}", status.name())
        }
        _ => status.name(),
    }];
    lines.extend(super::text::approvals(&approvals));
    crate::print(lines.join("\n") + "\n" + &saved.unwrap_or_default())
}
