//! Gets an attempt's tokens for `identity` from its run's service, once nothing else keeps it from starting.

use super::{Attempt, KILLED, Step};
use crate::SecretForms;
use bytes::Bytes;
use offshoot_graph::CommandOutcome;
use offshoot_graph::identity::Ticket;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// The service may be restarting.
const OUTAGE_MAX: Duration = Duration::from_mins(5);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The forms of the run's secrets, and of the attempt's tokens once it has those.
pub struct Hidden {
    of_run: Arc<SecretForms>,
    with_tokens: OnceLock<(Arc<SecretForms>, Vec<Bytes>)>,
}

impl Hidden {
    pub fn new(of_run: Arc<SecretForms>) -> Self {
        Self { of_run, with_tokens: OnceLock::new() }
    }
}

impl Deref for Hidden {
    type Target = Arc<SecretForms>;

    fn deref(&self) -> &Self::Target {
        self.with_tokens.get().map_or(&self.of_run, |(forms, _)| forms)
    }
}

impl Attempt {
    pub(super) async fn get_tokens(&self) -> Step<()> {
        if self.spec.identities.is_empty() {
            return Ok(());
        }
        let mut tokens = Vec::new();
        for request in &self.spec.identities {
            let token = tokio::select! {
                token = exchange(request) => token,
                _ = self.abandoned.wait() => return Err(KILLED),
            };
            tokens.push(
                token
                    .map_err(|why| CommandOutcome::Trouble(format!("it got no `identity` from the service: {why}")))?,
            );
        }
        let forms = SecretForms::new(&[&self.spec.hidden[..], &tokens].concat());
        _ = self.secrets.with_tokens.set((forms.into(), tokens));
        Ok(())
    }

    /// What a command is given for a value in its `env`.
    pub(super) fn given_for(&self, value: Bytes) -> Bytes {
        let Some(index) = self.spec.identities.iter().position(|request| *request == value) else { return value };
        self.secrets.with_tokens.get().map(|(_, tokens)| tokens[index].clone()).unwrap_or_default()
    }
}

async fn exchange(request: &[u8]) -> Result<Bytes, String> {
    let (Ticket { url, password }, audience) = Ticket::of_request(request).ok_or("the audience isn't UTF-8")?;
    let (http, began) = (offshoot_web::client_for_service(&url).map_err(|error| error.to_string())?, Instant::now());
    loop {
        let ask = async {
            let request = http.post(&url).bearer_auth(&password).body(audience.to_owned()).timeout(ANSWER_TIME_MAX);
            let response = request.send().await?;
            Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
        };
        let why = match ask.await {
            Ok((status, token)) if status.is_success() => return Ok(token),
            Ok((status, body)) => {
                let said = serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default();
                let why = said["error"].as_str().map_or_else(|| format!("`{url}` answered {status}"), String::from);
                if offshoot_web::patience::is_passing(status) { why } else { return Err(why) }
            }
            Err(error) => {
                let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source()).last();
                format!("cannot reach `{url}`: {}", cause.map(ToString::to_string).unwrap_or_default())
            }
        };
        if began.elapsed() > OUTAGE_MAX {
            return Err(why);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
