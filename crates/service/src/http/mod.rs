//! The HTTP API. Every path but the page's own files, the hooks and those for identities needs a token, or a user who has signed in.

mod across_runs;
mod approvals;
mod cache;
mod control;
mod files;
mod follow;
mod growth;
mod hooks;
mod identity;
mod inputs;
mod inspect;
mod listener;
mod logs;
mod openapi;
mod page;
mod printed;
mod source;
mod transfer;

pub use growth::Growth;
pub use listener::Listener;
pub use source::Source;

use crate::Error;
use crate::model::Problem;
use crate::runs::Runs;
use crate::sign_in::Proxy;
use crate::tokens::{Holder, Listed, Right, Tokens};
use axum::extract::{DefaultBodyLimit, RawPathParams, Request, State};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use offshoot_treatment::Registry;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

/// A program's files may hold half of this, which leaves room for JSON's escapes.
const REQUEST_BYTES_MAX: usize = 4 << 20;
/// Requests that may hold a body in memory at once.
const WRITES_AT_ONCE_MAX: usize = 64;
/// Until the headers of a response. A followed file may then go on for ever.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(60);
/// Requests that take a process or a thread for a while, so that these never hold up the start of a run.
const INSPECTIONS_AT_ONCE_MAX: usize = 16;
/// Each has a thread and a few parts in memory.
const DOWNLOADS_AT_ONCE_MAX: usize = 16;
const METRICS_PATH: &str = "/metrics";
const REJECTION_BYTES_MAX: usize = 4 << 10;

/// Nothing but the page's own files may run or load, and no text can become markup.
const CONTENT_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub struct App {
    runs: Runs,
    tokens: Arc<Tokens>,
    proxy: Option<Proxy>,
    registry: Arc<Registry>,
    growth: growth::Growth,
    executable: PathBuf,
    writes: Semaphore,
    /// Apart from those, since anyone can send one.
    hooks: Semaphore,
    inspections: Semaphore,
    downloads: Arc<Semaphore>,
    last_choice: Arc<crate::files::LastChoice>,
}

type Shared = State<Arc<App>>;

impl App {
    pub fn new(runs: Runs, tokens: Arc<Tokens>, registry: Arc<Registry>, executable: PathBuf) -> Self {
        let [writes, inspections] = [WRITES_AT_ONCE_MAX, INSPECTIONS_AT_ONCE_MAX].map(Semaphore::new);
        Self {
            runs,
            tokens,
            proxy: None,
            registry,
            growth: Default::default(),
            executable,
            writes,
            hooks: Semaphore::new(WRITES_AT_ONCE_MAX),
            inspections,
            downloads: Semaphore::new(DOWNLOADS_AT_ONCE_MAX).into(),
            last_choice: Arc::default(),
        }
    }

    pub fn behind(self, proxy: Option<Proxy>) -> Self {
        Self { proxy, ..self }
    }

    /// A known token goes first. A proxy may add an `Authorization` of its own.
    fn identify(&self, request: &Request) -> Option<Result<Listed, String>> {
        let token = header_text(request, header::AUTHORIZATION).and_then(|value| value.split_once(' '));
        let token = token.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        token.and_then(|(_, token)| self.tokens.find(token.trim())).map(Ok).or_else(|| {
            let unlisted = |user| format!("`{user}` has signed in, but is in no --user-file or --read-user-file");
            let user = self.proxy.as_ref()?.user(request.method(), request.headers())?;
            Some(user.and_then(|user| self.tokens.find_user(user).ok_or_else(|| unlisted(user))))
        })
    }

    fn only_team<'a>(&self, holder: &'a Holder) -> Option<&'a str> {
        self.runs.queue().ok()?.options.teams.only_team(holder)
    }
}

fn router(app: App) -> Router {
    let app = Arc::new(app);
    Router::new()
        .route("/v1/about", get(inspect::about))
        .route("/v1/runs", get(inspect::list).post(control::submit))
        .route("/v1/take-overs", post(control::take_over))
        .route("/v1/runs/{id}", get(inspect::run))
        .route("/v1/runs/{id}/cancel", post(control::cancel))
        .route("/v1/runs/{id}/resume", post(control::resume))
        .route("/v1/runs/{id}/rerun", post(control::rerun))
        .route("/v1/runs/{id}/approvals", get(approvals::approvals).post(approvals::answer))
        .route("/v1/runs/{id}/status", get(inspect::status))
        .route("/v1/runs/{id}/program", get(inspect::program))
        .route("/v1/runs/{id}/graph", get(inspect::graph))
        .route("/v1/runs/{id}/events", get(follow::events))
        .route("/v1/runs/{id}/stdout", get(follow::stdout).head(printed::about_stdout))
        .route("/v1/runs/{id}/stderr", get(follow::stderr).head(printed::about_stderr))
        .route("/v1/runs/{id}/logs", get(logs::logs))
        .route("/v1/runs/{id}/inputs", get(inputs::inputs))
        .route("/v1/runs/{id}/outputs", get(transfer::outputs))
        .route("/v1/runs/{id}/files", get(files::list))
        .route("/v1/runs/{id}/files/{*path}", get(files::file))
        .route("/v1/runs/{id}/fetched", post(transfer::fetched))
        .route("/v1/uploads", post(transfer::upload))
        .route("/v1/uploads/missing", post(transfer::missing))
        .route("/v1/hosts", get(across_runs::hosts))
        .route("/v1/history", get(across_runs::history))
        .route("/v1/usage", get(across_runs::usage))
        .route("/v1/cache", get(cache::cache_entries))
        .route("/v1/cache/drop", post(cache::drop_cache_entries))
        .route("/v1/openapi.json", get(openapi::document))
        .route(METRICS_PATH, get(inspect::metrics))
        .route_layer(middleware::from_fn_with_state(app.clone(), hide_other_teams))
        .layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX))
        .layer(middleware::from_fn_with_state(app.clone(), admit))
        .merge(page::router())
        .merge(identity::router())
        .route("/v1/hooks/{name}", post(hooks::hook))
        .layer(middleware::map_response_with_state(app.clone(), finish))
        .with_state(app)
}

/// Checks the token and the limits, before any of the body is read.
async fn admit(State(app): Shared, mut request: Request, next: Next) -> Response {
    let listed = match app.identify(&request) {
        Some(Ok(listed)) => listed,
        Some(Err(why)) => return problem(StatusCode::FORBIDDEN, why),
        None => {
            let refusal = problem(StatusCode::UNAUTHORIZED, "the service's token is missing or wrong".into());
            return ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response();
        }
    };
    let is_write = ![Method::GET, Method::HEAD].contains(request.method());
    let holder = match &app.runs {
        Runs::Queue(queue) => match queue.teams.wait().holder(listed, queue).await {
            Ok(Ok(holder)) => holder,
            Ok(Err(why)) => return problem(StatusCode::FORBIDDEN, why),
            Err(error) => return error.into_response(),
        },
        Runs::One { .. } => listed.into(),
    };
    if holder.right == Right::Metrics && request.uri().path() != METRICS_PATH {
        return problem(StatusCode::FORBIDDEN, format!("this token may only get {METRICS_PATH}"));
    }
    if is_write && holder.right < Right::Write {
        return problem(StatusCode::FORBIDDEN, "this token may only read".into());
    }
    if header_text(&request, header::CONTENT_LENGTH).and_then(|length| length.parse().ok()) > Some(REQUEST_BYTES_MAX) {
        return problem(StatusCode::PAYLOAD_TOO_LARGE, format!("a request may hold {} MiB", REQUEST_BYTES_MAX >> 20));
    }
    request.extensions_mut().insert(holder);
    let answer = async {
        let _permit = app.writes.acquire_many(is_write.into()).await;
        next.run(request).await
    };
    let late = |_| problem(StatusCode::SERVICE_UNAVAILABLE, format!("there was no answer in {REQUEST_TIME_MAX:?}"));
    tokio::time::timeout(REQUEST_TIME_MAX, answer).await.unwrap_or_else(late)
}

/// For every path that has a run's `{id}`.
async fn hide_other_teams(
    State(app): Shared,
    Extension(holder): Extension<Holder>,
    path: RawPathParams,
    request: Request,
    next: Next,
) -> crate::Result<Response> {
    if let Some(team) = app.only_team(&holder)
        && let Some((_, id)) = path.iter().find(|(name, _)| *name == "id")
        && app.runs.find(id).await?.0.team != team
    {
        return Err(Error::NotFound);
    }
    Ok(next.run(request).await)
}

fn header_text(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name)?.to_str().ok()
}

/// Gives every error the same form, and every response the headers that keep a browser safe.
async fn finish(State(app): Shared, mut response: Response) -> Response {
    let status = response.status();
    if status.is_client_error()
        && response.headers().get(header::CONTENT_TYPE).is_none_or(|it| it != "application/json")
    {
        let text = axum::body::to_bytes(response.into_body(), REJECTION_BYTES_MAX).await.unwrap_or_default();
        let text = if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into() };
        response = problem(status, text);
    }
    if let Runs::Queue(queue) = &app.runs {
        queue.metrics.responses.get_or_create(&[("code", status.as_str().into())]).inc();
    }
    response.headers_mut().entry(header::CONTENT_SECURITY_POLICY).or_insert(HeaderValue::from_static(CONTENT_POLICY));
    let headers = [
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, response).into_response()
}

fn problem(status: StatusCode, error: String) -> Response {
    (status, Json(Problem { error })).into_response()
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Invalid(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict(_) => StatusCode::CONFLICT,
            Self::Busy(_) => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::FullDisk(_) | Self::Failed(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        problem(status, self.to_string())
    }
}
