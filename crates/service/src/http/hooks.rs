//! Takes a forge's hooks, which have a signature in place of a token.

use super::{REQUEST_BYTES_MAX, Shared, problem};
use crate::Error;
use axum::Json;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use offshoot_pipelines::HookError;
use std::time::Duration;
use tokio::time::timeout;

/// GitHub sends up to 25 MB.
const HOOK_BYTES_MAX: usize = 25 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(10);
/// Gitea gives a hook up after 5 s.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(4);

/// The body is the forge's own, so the API's description leaves it out.
pub async fn hook(
    State(app): Shared,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> crate::Result<Response> {
    let queue = app.runs.queue()?;
    let Some(pipeline) = queue.pipeline_named(&name).await else {
        return Ok(problem(StatusCode::NOT_FOUND, "there is no pipeline of that name".into()));
    };
    let read = async {
        let bytes_max =
            body.size_hint().upper().map_or(HOOK_BYTES_MAX, |bytes| bytes.min(HOOK_BYTES_MAX as u64) as usize);
        let _permits = app.hooks.acquire_many(1 + (bytes_max / REQUEST_BYTES_MAX) as u32).await;
        to_bytes(body, bytes_max).await.map(|body| pipeline.read_hook(&headers, &body))
    };
    let Ok(Ok(hint)) = timeout(BODY_TIME_MAX, read).await else {
        let why = format!("a hook may hold {} MiB, and take {BODY_TIME_MAX:?}", HOOK_BYTES_MAX >> 20);
        return Ok(problem(StatusCode::PAYLOAD_TOO_LARGE, why));
    };
    let answer = |code, run: Option<String>| Ok((code, Json(serde_json::json!({ "run": run }))).into_response());
    let hint = match hint {
        Ok(Some(hint)) => hint,
        Ok(None) => return answer(StatusCode::OK, None),
        Err(HookError::Closed) => {
            return Ok(problem(
                StatusCode::FORBIDDEN,
                "the pipeline takes no hooks, since it has no `hook_secret_file`".into(),
            ));
        }
        Err(HookError::Unsigned(why)) => return Ok(problem(StatusCode::UNAUTHORIZED, why.into())),
        Err(HookError::Malformed(why)) => return Ok(problem(StatusCode::BAD_REQUEST, why.into())),
        Err(HookError::Unavailable(why)) => {
            log!("pipeline {name}: {why}");
            return Err(Error::Unavailable("the service can't read the pipeline's `hook_secret_file`".into()));
        }
    };
    // A task of its own, since the forge may hang up.
    let Ok(followed) = timeout(ANSWER_TIME_MAX, tokio::spawn(queue.clone().follow_hook(pipeline, hint))).await else {
        return answer(StatusCode::ACCEPTED, None);
    };
    match followed.map_err(Error::cannot("follow the hook"))?.map_err(|error| Error::Unavailable(error.to_string()))? {
        Some((id, true)) => answer(StatusCode::CREATED, Some(id)),
        earlier => answer(StatusCode::OK, earlier.map(|(id, _)| id)),
    }
}
