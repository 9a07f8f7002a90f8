//! A server of the test's own is told of each run's end.

use crate::support::{Service, assert_contains};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

/// Answers one request, and gives its head and body.
fn take(listener: &TcpListener, code: u16) -> (String, Value) {
    let mut stream = BufReader::new(listener.accept().unwrap().0);
    let head: Vec<_> = stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap();
    let body = serde_json::from_reader(stream.by_ref().take(length)).unwrap();
    write!(stream.get_mut(), "HTTP/1.1 {code} Whatever\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
    (head.join("\n"), body)
}

#[test]
fn an_ending_is_sent_until_it_is_taken_though_the_service_restarts() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/hook/its-secret", listener.local_addr().unwrap());
    let options = ["--webhook", &url, "--webhook-token-file", "hook-token", "--concurrency", "1"];
    let mut service = Service::stopped();
    service.write("hook-token", "the-token-of-the-hook\n");
    service.start(&options);
    let (first, queued) = (service.submit_held("a"), service.submit(&service.submission("b")));
    service.order(&queued, "cancel", 200);
    let (head, run) = take(&listener, 503);
    assert_contains(head, "authorization: Bearer the-token-of-the-hook");
    assert_eq!(run, service.get(&format!("/v1/runs/{queued}")));

    service.kill();
    service.start(&options);
    assert_eq!(take(&listener, 204).1["status"], "cancelled");
    service.release("a");
    assert_eq!(take(&listener, 200).1, service.expect_output(&first, "a"));
    assert!(!service.read("service.log").contains("its-secret"));
}
