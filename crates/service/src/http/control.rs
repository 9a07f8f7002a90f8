//! The requests that change something.

use super::{App, Shared};
use crate::client::{ORIGIN_HEADER, UMASK_HEADER};
use crate::model::{Problem, Rerun, Resumption, Run, Submission, TakeOver};
use crate::queue::{Key, Owner, Request};
use crate::tokens::Holder;
use crate::{Error, Result, ServeOptions};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tokio::sync::Mutex;

const KEY_BYTES_MAX: usize = 255;
/// Requests to resume one run take turns, since each changes its files. A run's is chosen by the hash of its id.
static RESUMING: [Mutex<()>; 256] = [const { Mutex::const_new(()) }; _];

type Accepted = Result<(StatusCode, Json<Run>)>;

/// Submit a run
///
/// The answer comes once the run is on disk.
#[utoipa::path(post, path = "/v1/runs", request_body = Submission,
    params(("Idempotency-Key" = Option<String>, Header, description = "A repeat with this key gives the same run")),
    responses(
        (status = 201, description = "The new run", body = Run),
        (status = 200, description = "The run that this key made before", body = Run),
        (status = 409, description = "The key was used for another request", body = Problem),
        (status = 413, description = "The request is over 4 MiB", body = Problem),
        (status = 422, description = "The program, a parameter or an option is wrong", body = Problem),
        (status = 429, description = "The queue is full", body = Problem)))]
pub async fn submit(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    headers: HeaderMap,
    Json(mut submission): Json<Submission>,
) -> Accepted {
    if let Some(given) = headers.get(UMASK_HEADER) {
        let umask = given.to_str().ok().and_then(|digits| u32::from_str_radix(digits, 8).ok());
        submission.umask =
            Some(umask.ok_or_else(|| Error::Invalid(format!("`{UMASK_HEADER}` takes an octal number")))?);
    }
    if let Some(given) = headers.get(ORIGIN_HEADER) {
        let origin = serde_json::from_slice(&Vec::from_iter(percent_encoding::percent_decode(given.as_bytes())));
        submission.origin = origin.map_err(|error| Error::Invalid(format!("`{ORIGIN_HEADER}` is wrong: {error}")))?;
    }
    let is_wrong = |(name, value): &(&String, &String)| {
        !offshoot_os::is_in_locale(name) || name.contains(['=', '\0']) || value.contains('\0')
    };
    if let Some((name, _)) = submission.origin.locale.iter().flatten().find(is_wrong) {
        return Err(Error::Invalid(format!("`{name}` can't be given like that as a part of a locale")));
    }
    submission.umask = submission.umask.map(|umask| umask & 0o077);
    submission.service_url = service_url(&app.runs.queue()?.options, &headers);
    accept(&app, holder, &headers, Request::Submit(submission)).await
}

fn service_url(options: &ServeOptions, headers: &HeaderMap) -> Option<String> {
    let scheme = if options.tls_cert.is_some() { "https" } else { "http" };
    let asked = || format!("{scheme}://{}", headers.get("host")?.to_str().ok()?).parse().ok();
    options.public_url.clone().or_else(asked).map(String::from)
}

/// Submit a run's program again, as a new run
///
/// It has the same upload, options, priority and group, but supersedes nothing.
#[utoipa::path(post, path = "/v1/runs/{id}/rerun", request_body = Rerun,
    params(("id" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, description = "A repeat with this key gives the same run")),
    responses(
        (status = 201, description = "The new run", body = Run),
        (status = 200, description = "The run that this key made before", body = Run),
        (status = 422, description = "A parameter is wrong, a secret is lacking, or the upload has expired", body = Problem),
        (status = 429, description = "The queue is full", body = Problem)))]
pub async fn rerun(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Path(id): Path<String>,
    headers: HeaderMap,
    Json(rerun): Json<Rerun>,
) -> Accepted {
    let (queue, mut owner) = (
        app.runs.queue()?,
        Owner { token_hash: holder.hash.to_string(), name: holder.name.clone(), team: holder.team.clone() },
    );
    let mut submission = queue.rerun(id.clone(), rerun, &mut owner).await?;
    submission.rerun_of = Some(id);
    submission.service_url = service_url(&queue.options, &headers);
    accept(&app, Holder { team: owner.team, ..holder }, &headers, Request::Submit(submission)).await
}

/// Take over a run whose state is in object storage
///
/// Its old root, if that still lives, can acknowledge nothing more.
#[utoipa::path(post, path = "/v1/take-overs", request_body = TakeOver,
    params(("Idempotency-Key" = Option<String>, Header, description = "A repeat with this key gives the same run")),
    responses(
        (status = 201, description = "The run, with a new id", body = Run),
        (status = 200, description = "The run that this key made before", body = Run),
        (status = 409, description = "The key or the state is in use", body = Problem),
        (status = 422, description = "The URL holds no run", body = Problem),
        (status = 429, description = "The queue is full", body = Problem)))]
pub async fn take_over(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    headers: HeaderMap,
    Json(take_over): Json<TakeOver>,
) -> Accepted {
    accept(&app, holder, &headers, Request::TakeOver(take_over)).await
}

async fn accept(app: &App, Holder { name, team, hash, .. }: Holder, headers: &HeaderMap, request: Request) -> Accepted {
    let key = match headers.get("idempotency-key").map(|key| key.to_str()) {
        None => None,
        Some(Ok(key)) if (1..=KEY_BYTES_MAX).contains(&key.len()) => Some(Key::of_team(&team, key)),
        Some(_) => return Err(Error::Invalid(format!("an idempotency key has 1 to {KEY_BYTES_MAX} ASCII characters"))),
    };
    let submission = if let Request::Submit(submission) = &request { Some(submission) } else { None };
    app.runs.queue()?.options.teams.admit(&team, submission)?;
    let (run, is_new) =
        app.runs.queue()?.accept(request, Owner { token_hash: hash.to_string(), name, team }, key).await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(run)))
}

/// Cancel a run
///
/// A running one is `cancelling` until its commands have stopped, and a waiting one until its `finally` has had a place. One that has ended is left as it is.
#[utoipa::path(post, path = "/v1/runs/{id}/cancel", params(("id" = String, Path)),
    responses((status = 200, description = "The run", body = Run)))]
pub async fn cancel(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    Path(id): Path<String>,
) -> Result<Json<Run>> {
    app.runs.queue()?.cancel(&id, holder.name).await.map(Json)
}

/// Resume a run that failed or was cancelled
///
/// It joins the queue again, and keeps what it has acknowledged. One that is under way is left as it is.
#[utoipa::path(post, path = "/v1/runs/{id}/resume", params(("id" = String, Path)), request_body = Option<Resumption>,
    responses(
        (status = 200, description = "The run", body = Run),
        (status = 409, description = "It has succeeded, or is still being cancelled", body = Problem),
        (status = 429, description = "The queue is full", body = Problem)))]
pub async fn resume(State(app): Shared, Path(id): Path<String>, body: bytes::Bytes) -> Result<Json<Run>> {
    let given = if body.is_empty() { Ok(Resumption::default()) } else { serde_json::from_slice(&body) };
    let Resumption { again } = given.map_err(|error| Error::Invalid(error.to_string()))?;
    // A task of its own, since the caller may hang up.
    let task = tokio::spawn(async move {
        let (queue, turn) = (app.runs.queue()?, blake3::hash(id.as_bytes()).as_bytes()[0]);
        let _turn = RESUMING[usize::from(turn)].lock().await;
        super::printed::note_resume(&app, &id).await?;
        queue.resume(&id, again).await.map(Json)
    });
    task.await.map_err(Error::cannot("resume the run"))?
}
