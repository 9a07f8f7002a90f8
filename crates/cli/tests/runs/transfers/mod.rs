//! Bytes on their way between engines, or from a server.

mod completions;
mod git;
mod http2;
mod kept_objects;
mod leases;
mod listings;
mod memory;
mod mounted;
mod objects;
mod references;
mod retries;
mod rights;
mod staging;
mod stores;
mod taken_objects;
mod urls;

use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

/// Gives its URL. `answer` gets the number of earlier requests, a request's head in lower case, and its connection.
fn serve(answer: impl Fn(usize, &str, &mut TcpStream) -> std::io::Result<()> + Send + Sync + 'static) -> String {
    serve_bodies(move |count, head, _, socket| answer(count, &head.to_lowercase(), socket))
}

/// The same with the head as it came, and the body.
fn serve_bodies(
    answer: impl Fn(usize, &str, Vec<u8>, &mut TcpStream) -> std::io::Result<()> + Send + Sync + 'static,
) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (count, mut socket) in listener.incoming().flatten().enumerate() {
            let answer = answer.clone();
            std::thread::spawn(move || {
                let mut reader = BufReader::new(&socket);
                let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
                let head = Vec::from_iter(lines).join("\n");
                let len = header(&head, "content-length").map_or(0, |len| len.parse().unwrap());
                let mut body = vec![0; len];
                reader.read_exact(&mut body)?;
                answer(count, &head, body, &mut socket)
            });
        }
    });
    url
}

fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

/// An answer's head. `status` may have whole headers after it.
fn head(status: &str, len: usize) -> Vec<u8> {
    let name = if status.contains("server: ") { "" } else { "\r\nserver: Ceph" };
    format!("HTTP/1.1 {status}{name}\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n").into()
}

fn reply(socket: &mut TcpStream, status: &str, body: &[u8]) -> std::io::Result<()> {
    std::io::Write::write_all(socket, &[&head(status, body.len()), body].concat())
}
