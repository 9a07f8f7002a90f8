//! Finds a password or a token in a repository's address, before a run stores its program and its arguments.

use crate::emit::{KnownTexts, known_entries};
use offshoot_graph::{Expr, Op, Program, Value};

pub const REFUSAL: &str =
    "a URL can't hold a login or a query, since the run would store it. Give `read_git` a secret as its `token`";

const WEB_SCHEMES: [&str; 2] = ["http://", "https://"];

/// Wherever the argument goes. Other steps' URLs may have a query, so that counts only after `.git`.
pub fn is_in_argument(program: &Program, text: &str) -> bool {
    let is_of_repository = |place: &str| place.trim_end_matches('/').ends_with(".git");
    (has_login(text) || has_query(text, is_of_repository)) && addresses(program).next().is_some()
}

pub fn is_in_address(text: &str) -> bool {
    has_login(text) || has_query(text, |_| true)
}

/// As far as literals and the arguments show what `read_git` is given.
pub fn is_in_known_address(program: &Program, arguments: &[Value]) -> bool {
    let texts = std::cell::LazyCell::new(|| KnownTexts::find(&program.graphs, &known_entries(program, arguments)));
    addresses(program).any(|(graph, address)| is_in_address(&String::from_utf8_lossy(&texts.of(graph, address).start)))
}

/// Each with its graph.
fn addresses(program: &Program) -> impl Iterator<Item = (usize, &Expr)> {
    let nodes = program.graphs.iter().enumerate().flat_map(|(at, graph)| graph.nodes.iter().map(move |it| (at, it)));
    let calls = nodes.filter(|(_, node)| matches!(&node.op, Op::Builtin { name, .. } if name == "read_git"));
    calls.filter_map(|(graph, node)| Some((graph, node.args.first()?)))
}

/// Whether the text has a URL that could be a repository's, with a password, or with a user that may be a token.
fn has_login(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    let logins = |scheme| {
        let servers = text.split(scheme).skip(1).filter_map(|rest| rest.split(['/', '?', '#', '"']).next());
        servers.filter_map(|server| Some(server.rsplit_once('@')?.0))
    };
    WEB_SCHEMES.into_iter().flat_map(logins).next().is_some()
        || ["ssh://", "git://"].into_iter().flat_map(logins).any(|login| login.contains(':'))
}

/// `counts` takes a web URL's server and path.
fn has_query(text: &str, counts: impl Fn(&str) -> bool) -> bool {
    let text = text.to_ascii_lowercase();
    let urls = WEB_SCHEMES.into_iter().flat_map(|scheme| text.split(scheme).skip(1));
    urls.filter_map(|rest| rest.split(['#', '"', ' ']).next()?.split_once('?')).any(|(place, _)| counts(place))
}
