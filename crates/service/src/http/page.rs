//! The page's files. They hold nothing about any run, so they need no token: the page asks for one.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($($name:literal)*) => { [$(($name, include_str!(concat!("../../web/page/", $name)))),*] };
}

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files!(
        "hosts.js" "pipeline.js" "usage.js"
        "index.html" "style.css" "icon.svg" "main.js" "activity.js" "api.js" "dom.js" "format.js" "graph.js"
        "history.js" "layout.js" "list.js" "logs.js" "run.js" "timeline.js" "address.js" "steps.js" "transcript.js"
        "colours.js" "resuming.js" "waits.js" "approvals.js" "reasons.js" "rerun.js" "stdout.js" "vendor/ansi.js"
        "path.js" "files.js"
    );
    files.into_iter().fold(Router::new(), |router, (name, text)| {
        let (path, kind) = match name.rsplit_once('.').unwrap_or_default().1 {
            "html" => ("", "text/html; charset=utf-8"),
            "css" => (name, "text/css; charset=utf-8"),
            "svg" => (name, "image/svg+xml"),
            _ => (name, "text/javascript; charset=utf-8"),
        };
        router.route(&format!("/{path}"), get(([(CONTENT_TYPE, kind)], text)))
    })
}
