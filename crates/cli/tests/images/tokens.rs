//! Registries that want a bearer token, as the public ones do.

use crate::pulling::VERSION;
use crate::site::*;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

/// Each of its tokens is good for one request, which `answer` gets the path of. Gives an option that names an image there.
fn gate(answer: impl Fn(&str) -> String + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let mut unused = Vec::new();
        for (number, mut stream) in listener.incoming().flatten().enumerate() {
            let head =
                Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let path = head.first().and_then(|line| line.split(' ').nth(1)).unwrap_or_default();
            let reply = if path.starts_with("/token") {
                unused.push(format!("authorization: Bearer t{number}"));
                format!("200 OK\r\n\r\n{{\"token\": \"t{number}\"}}")
            } else if let Some(place) = unused.iter().position(|token| head.contains(token)) {
                unused.remove(place);
                answer(path)
            } else {
                format!("401 Unauthorized\r\nwww-authenticate: Bearer realm=\"http://{address}/token\"\r\n\r\n")
            };
            _ = write!(stream, "HTTP/1.0 {reply}");
        }
    });
    format!("image={address}/tools:1")
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_token_that_is_no_longer_taken_is_replaced() {
    let site = Site::new(ROOT);
    site.push(&[crate::registry::Layer::busybox().file("version", "one")]);
    let registry = site.registry.address.clone();
    let image = gate(move |path| format!("307 Elsewhere\r\nlocation: http://{registry}{path}\r\n\r\n"));
    assert_eq!(site.output(VERSION, &image), "one");
}

#[test]
#[ignore = "needs root, docker-registry and a static busybox"]
fn a_huge_manifest_is_refused_before_its_end() {
    // Whoever reads on finds it cut off.
    let image = gate(|_| format!("200 OK\r\ncontent-length: 1000000000\r\n\r\n{}", " ".repeat(5 << 20)));
    Site::new(ROOT).assert_fails(r#"exec(["true"]) on engine(image: image)"#, &image, "its manifest is over 4 MiB");
}
