//! `offshoot lsp`: a language server for editors, on standard input and output.

mod answers;
mod documents;

use crate::Treatments;
use crate::error::{Error, Result};
use documents::Documents;
use lsp_server::{Connection, ErrorCode, Message, Notification, Request, Response};
use offshoot_treatment::Registry;
use serde_json::{Value, json};

/// Serve an editor with errors, types, definitions, completion and formatting
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot lsp")]
pub struct Args {
    /// Some editors pass it. There is no other transport
    #[arg(long, hide = true)]
    stdio: bool,
}

pub fn run(treatments: Treatments<'_>) -> Result {
    let (connection, threads) = Connection::stdio();
    serve(&connection, &treatments.detached())?;
    drop(connection);
    threads.join().map_err(Error::failed_to("talk to the editor"))
}

fn serve(connection: &Connection, registry: &Registry) -> Result {
    let send = |message: Message| connection.sender.send(message).map_err(|_| Error::failed("the editor has gone"));
    let publish = |params: Value| send(Notification::new("textDocument/publishDiagnostics".into(), params).into());
    connection.initialize(answers::capabilities()).map_err(Error::failed)?;
    let (mut documents, mut has_changed) = (Documents::default(), false);
    for message in &connection.receiver {
        match message {
            Message::Request(request) if connection.handle_shutdown(&request).map_err(Error::failed)? => break,
            Message::Request(request) => send(respond(request, &documents, registry).into())?,
            Message::Notification(Notification { method, params }) => {
                match &*method {
                    "textDocument/didOpen" | "textDocument/didChange" => documents.update(&params),
                    "textDocument/didClose" => {
                        documents.close(&params);
                        publish(json!({ "uri": params["textDocument"]["uri"], "diagnostics": [] }))?;
                    }
                    "exit" => return Err(Error::failed("the editor sent `exit` before `shutdown`")),
                    _ => {}
                }
                has_changed |= method.starts_with("textDocument/") || method == "workspace/didChangeWatchedFiles";
            }
            Message::Response(_) => {}
        }
        // Any open file may use the one that changed. A burst of keys is checked once.
        if connection.receiver.is_empty() && std::mem::take(&mut has_changed) {
            documents.all().try_for_each(|document| publish(answers::diagnostics(&document, registry)))?;
        }
    }
    Ok(())
}

fn respond(Request { id, method, params }: Request, documents: &Documents, registry: &Registry) -> Response {
    let answer = match &*method {
        "textDocument/hover" => answers::hover,
        "textDocument/definition" => answers::definition,
        "textDocument/completion" => answers::completion,
        "textDocument/formatting" => {
            return Response::new_ok(id, documents.named_in(&params).and_then(answers::formatting));
        }
        _ => return Response::new_err(id, ErrorCode::MethodNotFound as i32, format!("there is no `{method}`")),
    };
    match answers::position_from(&params["position"]) {
        Some(position) => {
            Response::new_ok(id, documents.named_in(&params).and_then(|it| answer(&it, registry, position)))
        }
        None => Response::new_err(id, ErrorCode::InvalidParams as i32, format!("`{method}` needs a position")),
    }
}
