//! What a cloud needs to verify a run's `identity`, and where the run's engines get it. None takes a token of the service's.

use super::{App, Shared, problem};
use crate::Result;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use std::sync::Arc;

const KEYS_PATH: &str = "/.well-known/jwks.json";
const BODY_BYTES_MAX: usize = 16 << 10;

pub fn router() -> Router<Arc<App>> {
    Router::new()
        .route("/.well-known/openid-configuration", get(configuration))
        .route(KEYS_PATH, get(async |State(app): Shared| app.runs.queue()?.public_keys().await.map(Json)))
        .route("/v1/identities/{run}", post(token).layer(DefaultBodyLimit::max(BODY_BYTES_MAX)))
}

async fn configuration(State(app): Shared) -> Result<Json<Value>> {
    let issuer = app.runs.queue()?.issuer();
    Ok(Json(json!({
        "issuer": issuer,
        "jwks_uri": format!("{issuer}{KEYS_PATH}"),
        "response_types_supported": ["id_token"],
        "subject_types_supported": ["public"],
        "scopes_supported": ["openid"],
        "id_token_signing_alg_values_supported": ["RS256"],
        "claims_supported":
            ["iss", "sub", "aud", "iat", "nbf", "exp", "jti", "team", "run", "pipeline", "repository", "ref", "commit", "event"],
    })))
}

async fn token(State(app): Shared, Path(run): Path<String>, headers: HeaderMap, audience: String) -> Result<Response> {
    let password = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    Ok(match app.runs.queue()?.identity_token(&run, password.unwrap_or_default(), &audience).await? {
        Some(token) => token.into_response(),
        None => problem(StatusCode::UNAUTHORIZED, "the run's key has been withdrawn: resume it".into()),
    })
}
