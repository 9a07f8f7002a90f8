//! The text that a script includes, which only the real program can wrap.

use crate::support::*;

const SEARCH: &str = "if seq 200000 | grep -q '^7$'; then echo found; else echo absent; fi";
const UNPACK: &str = "sort <(exit 3)";

fn run(script: &str, library: &str, status: &str) -> Ended {
    let folder = Folder::new();
    folder.write("in/lib", library);
    folder.start_body(&format!("sh('''{script}\n''', files: read_files(\"in/*\")) | stdout()"), "").ends(status)
}

fn assert_fails_with(script: &str, library: &str, words: &str) {
    let said = run(script, library, "failed").stderr;
    assert!(said.contains(words), "{script}: {library}: {said}");
}

#[test]
fn included_text_is_strict_however_it_is_included() {
    for script in [
        "MODE=ci . ./lib",
        r"\. ./lib",
        "command . ./lib",
        "2>&1 builtin source lib",
        "trap \"$(cat lib)\" EXIT",
        ". <(cat lib)",
        "load=source; $load ./lib",
        "${load:-.} ./lib",
        "how=(eval); \"${how[@]}\" \"$(cat lib)\"",
        "quietly() { \"$@\" 2> /dev/null; }; quietly . ./lib",
        "source /dev/stdin < lib",
        "cat lib | . /dev/stdin",
        "mkfifo pipe; cat lib > pipe & . ./pipe",
    ] {
        assert_eq!(run(script, &format!("{SEARCH}\n"), "succeeded").text(), "found\n", "{script}");
        assert_eq!(run(script, &format!("{UNPACK}\n"), "failed").outcome["exit_code"], 3, "{script}");
    }
}

#[test]
fn text_that_cannot_be_wrapped_fails_by_name_if_it_has_a_substitution() {
    for script in [
        "shopt -s expand_aliases; alias load=source\nload ./lib",
        "shopt -s expand_aliases; alias run=eval; text=$(cat lib)\nrun \"$text\"",
        "shopt -s expand_aliases; alias run=eval; lib_sh_text=$(cat lib)\nrun \"$lib_sh_text\"",
        "PATH=$PATH . ./lib",
        "(PATH=$PATH . ./lib) || true",
        "coproc :; . ./lib",
        "coproc :; text=$(cat lib); eval \"${text}\"",
        "eval \"coproc :; $(cat lib)\"",
        "load=source; $load ./lib & wait",
    ] {
        for library in [UNPACK, "while read line; do :; done < <(exit 3)", "echo > >(cat; exit 3)"] {
            let ended = run(script, library, "failed");
            assert!(ended.stderr.contains("is in text that sh could not look into"), "{script}: {}", ended.stderr);
        }
        let library = "[[ ab =~ (b) ]]; mkdir d; echo $_ ${BASH_REMATCH[1]}";
        assert_eq!(run(script, library, "succeeded").text(), "d b\n", "{script}");
    }
}

#[test]
fn wrapped_text_and_quotations_may_have_substitutions_beside_text_that_cannot_be_wrapped() {
    let script =
        "set -u; eval a=(1); cat <(echo a); . ./lib; f; : word; echo '<(d)' $_; text='cat <(echo e)'; eval \"$text\"";
    let library = "cat <(echo b); f() { while read line; do echo $line; done < <(echo c); }";
    assert_eq!(run(script, library, "succeeded").text(), "a\nb\nc\n<(d) word\ne\n");
}

#[test]
fn included_text_sees_what_it_would_in_bash() {
    let script = "mkdir d; echo 'echo other | cat' > d/lib; PATH=$PWD/d:$PATH source lib";
    assert_eq!(run(script, "echo near | cat", "succeeded").text(), "other\n");
    let script = "echo 'caller() { echo ${BASH_SOURCE[1]}; }' > util; . ./util; . ./lib";
    assert_eq!(run(script, ": ${BASH_SOURCE[0]} | cat; caller", "succeeded").text(), "./lib\n");
    let library = "echo $A $1 | cat";
    assert_eq!(run("A=a . ./lib b; echo ${A-unset}", library, "succeeded").text(), "a b\nunset\n");
    let script = ". <(echo a=1); say() { :; }; f() { echo $a > t; trap 'rm -f t' RETURN; say; cat t; }; f";
    assert_eq!(run(script, "", "succeeded").text(), "1\n");
    let script = "trap 'echo $? | cat; exit 0' EXIT; exit 4";
    assert_eq!(run(script, "", "succeeded").text(), "4\n");
}

#[test]
fn included_text_is_on_no_command_line() {
    // A command line takes no word of this length, and text that isn't wrapped ends the script at this pipeline.
    let script = r#"eval "long='$(head -c 200000 /dev/zero | tr '\0' .)'; yes | grep -q y"; echo ${#long}"#;
    assert_eq!(run(script, "", "succeeded").text(), "200000\n");
}

#[test]
fn a_failed_substitution_counts_after_exec_whatever_status_follows() {
    let body = "sh('''exec grep -c x <(exit 2)''', check: [0, 1]) | stdout()";
    assert_eq!(Folder::new().start_body(body, "").ends("failed").outcome["exit_code"], 2);
}

#[test]
fn an_idle_reader_that_outlasts_its_grace_fails_the_command() {
    let body = "sh('''seq 10 > >(all=$(cat); echo half; sleep 300)''') | stdout()";
    Folder::new().start_body(body, "--grace 1s").ends("failed").assert_says("`sleep` still held its `stdout`");
}

#[test]
fn a_trap_that_cannot_be_wrapped_still_sees_the_status() {
    let library = "rc=$?; : ${BASH_SOURCE[0]} | cat; exit $rc";
    for trap in ["rc=$?; eval x=(1); exit $rc", ". ./lib"] {
        assert_eq!(run(&format!("trap '{trap}' EXIT; exit 3"), library, "failed").outcome["exit_code"], 3, "{trap}");
    }
}

#[test]
fn sourced_text_is_not_traced_or_exported() {
    let script = "exec 2>&1; set -ax; . ./lib word; env";
    let ended = run(script, "set +x; : guarded | cat; echo got $1", "succeeded");
    assert!(ended.text().contains("got word") && !ended.text().contains("guarded"), "{}", ended.text());
}

#[test]
fn a_file_that_asks_for_its_name_gets_it_and_is_strict() {
    let names = "f() { echo $BASH_SOURCE; }; echo ${BASH_SOURCE[0]%b} \"${BASH_SOURCE##*/}\" '$BASH_SOURCE'";
    let script = "echo ': $BASH_SOURCE <(:)' > other; . ./lib; . ./other; f";
    let printed = run(script, &format!("{names}; cat <(:)"), "succeeded");
    assert_eq!(printed.text(), "./li lib $BASH_SOURCE\n./lib\n");
    for other_form in ["eval 'echo ${BASH_SOURCE[0]}'", "echo ${BASH_SOURCE[-1]}"] {
        assert_eq!(run(". ./lib", &format!("{other_form}; cat <(:)"), "succeeded").text(), "./lib\n");
    }
    assert_eq!(run(script, &format!("{names}; {UNPACK}"), "failed").outcome["exit_code"], 3);
}

#[test]
fn a_script_can_signal_a_job_that_included_text_has_started() {
    let library = "(trap 'echo signalled > f; exit' TERM; : > f; for n in $(seq 2000); do sleep 0.01; done) > >(cat) &";
    let script = ". ./lib; until [ -e f ]; do sleep 0.01; done; kill $(jobs -p); wait; cat f";
    assert_eq!(run(script, library, "succeeded").text(), "signalled\n");
}

#[test]
fn a_background_pipeline_is_refused_beside_a_signal_to_jobs_in_any_text() {
    let words = "can't be used beside a `kill` by `%` or `jobs`";
    run("trap 'kill -9 $(jobs -p) || :' EXIT; false | cat & wait $!", "", "invalid").assert_says(words);
    for (script, library) in [
        ("(. ./lib) || true; kill %1 || true", "false | cat &"),
        ("true | cat & . ./lib", "kill %1 || true"),
        ("eval \"$(head -1 lib)\"; eval \"$(tail -1 lib)\"", "true | cat &\nkill %1 || true"),
    ] {
        assert_fails_with(script, library, words);
    }
}

#[test]
fn no_arithmetic_or_subscript_hides_a_failure() {
    for form in ["total=$(( $(wc -l < a) + $(wc -l < b) ))", "declare -A total; total[$(echo 0)]=$(wc -l < a)"] {
        run(form, "", "invalid").assert_says("line 1 of the script has `$(...)` in an assignment's arithmetic");
        for script in ["seq 3 > b; . ./lib", "seq 3 > b; eval \"$(cat lib)\" || true"] {
            assert_fails_with(script, form, "line 1 of included text: bash may ignore the failure");
        }
        let library = format!("unused() {{ {form}; }}; n=$(( $(wc -l < a) + 1 ))");
        assert_eq!(run("seq 7 > a; . ./lib; echo $n", &library, "succeeded").text(), "8\n");
        assert_fails_with(". ./lib; echo $n", &library, "No such file");
    }
}

#[test]
fn included_text_keeps_the_last_stage_in_the_shell_if_the_script_asks() {
    assert_eq!(run("shopt -s lastpipe; . ./lib; echo $x", "env seq 200000 | read x", "succeeded").text(), "1\n");
    assert_eq!(run(". ./lib; echo a | read x; echo $x", "shopt -s lastpipe", "succeeded").text(), "a\n");
}

#[test]
fn a_failed_substitution_counts_in_a_worker_and_in_a_service() {
    let folder = Folder::new();
    folder.write(
        "in/serve",
        r#"cat $1 > /dev/null; touch up; while read -r line; do echo "${line%%,*}, \"result\": 1}"; done; sleep 600"#,
    );
    let worker = |status| {
        let call = format!(r#"sh('''bash serve <(exit {status})''', files: read_files("in/*"), worker: true)"#);
        folder.start_body(&format!("items([0]) | to_json() | {call} | stdout()"), "")
    };
    assert_eq!(worker(0).succeeds().text(), "1\n");
    assert_eq!(worker(3).ends("failed").outcome["exit_code"], 3);
    let beside = |status| {
        let service = format!("(run: '''bash serve <(exit {status})''', ready: '''cat <(test -e up)''')");
        folder.start_body(&format!(r#"exec(["true"], files: read_files("in/*"), services: (db: {service}))"#), "")
    };
    beside(0).succeeds();
    beside(3).ends("failed").assert_says("with status 3");
}

#[test]
fn a_long_secret_that_a_built_in_quotes_in_part_is_hidden() {
    let folder = Folder::new();
    folder.write("key", format!("q7Zr0wXk{}", "n4Jd8sLc2b".repeat(60)));
    for (script, rest) in [
        ("echo n; echo $KEY", "parse_csv<{ n: Int }>() | count()"),
        ("echo $KEY; echo 1", "parse_csv<{ n: Int }>() | count()"),
        ("touch a; tar cP --transform s,a,../$KEY, a", "untar() | count()"),
    ] {
        let program = format!("treatment main(key: Secret) {{ sh('''{script}''', env: {{ KEY: key }}) | {rest} }}");
        let ended = folder.start(&program, "key=file:key").ends("failed");
        assert!(!ended.assert_says("***").stderr.contains("q7Zr"), "{}", ended.stderr);
    }
}

#[test]
fn a_script_may_handle_the_failure_of_what_it_sources_or_redirects() {
    for script in [
        "source <(exit 3) || true",
        "read x < <(exit 3) || true",
        "if A=1 . <(exit 3); then :; fi",
        "while read x; do :; done < <(exit 3) || true",
    ] {
        assert_eq!(run(&format!("{script}; echo end"), "", "succeeded").text(), "end\n", "{script}");
    }
    for script in [
        "true || true; cat < <(exit 3)",
        "cat < <(exit 3) && :",
        "cat < <(exit 3) || exit 1",
        "echo > >(cat; exit 3) && :",
        "if :; then cat < <(exit 3); fi",
        "f() { cat < <(exit 3); } && :; f",
        "for a in b; do cat < <(exit 3); done",
    ] {
        run(&format!("{script}; echo end"), "", "failed");
    }
}

#[test]
fn a_file_is_strict_and_sees_what_bash_shows_however_it_mentions_its_name() {
    let script = "set -u; g() { . ./lib; }; g; g; echo end";
    for library in [
        "# No BASH_SOURCE here.",
        "echo \"no BASH_SOURCE\" '${BASH_SOURCE[1]}' \\$BASH_SOURCE",
        "f() { echo ${BASH_SOURCE[1]} \"${BASH_SOURCE[2]}\" ${#BASH_SOURCE[@]} ${#BASH_SOURCE[1]} ${#BASH_SOURCE}; }; f",
        "f() { false || echo \"${BASH_SOURCE[1]##*/} ${BASH_SOURCE[1]%/*} ${BASH_SOURCE[9]-none} $?\"; }; f; f",
        "f() { i=0; a=(1); echo ${BASH_SOURCE[i++]} ${BASH_SOURCE[$i + ${a[0]}]:-x} ${BASH_SOURCE[${#BASH_SOURCE[@]}-2]}; }; f",
        "printf '<%s>' \"${BASH_SOURCE[@]}\" \"${BASH_SOURCE[*]}\" ${!BASH_SOURCE[@]}; cat <<END\n${BASH_SOURCE[-2]}\nEND",
        "eval 'echo ${BASH_SOURCE[0]} | cat' \"; echo $BASH_SOURCE \\$BASH_SOURCE\"",
        "f() { echo \"ran${BASH_SOURCE[5]:-}\"; }; export -f f; bash -euc f",
        "f() { echo ${BASH_SOURCE[1]##*/} ${#BASH_SOURCE[1]}; }; export -f f; echo f > child; bash -eu ./child",
        "[[ ${BASH_SOURCE[-2]} = ./lib ]] && A=${BASH_SOURCE[1]} eval 'echo $A'",
    ] {
        let folder = Folder::new();
        let start = |rest: &str| {
            folder.write("in/lib", format!("{library}\n{rest}\n"));
            folder.start_body(&format!("sh('''{script}''', files: read_files(\"in/*\")) | stdout()"), "")
        };
        assert_eq!(start(UNPACK).ends("failed").outcome["exit_code"], 3, "{library}");
        let ours = start("cat <(:)").succeeds();
        let plain = folder.command("bash").args(["-ec", script]).current_dir(folder.path("in")).output().unwrap();
        assert_eq!(ours.text(), str::from_utf8(&plain.stdout).unwrap(), "{library}");
    }
}

#[test]
fn a_tested_source_fails_if_what_makes_its_text_does() {
    for text in ["echo A=1", "printf A=1", r"printf 'A=1 \\'", "printf 'true ||'", "echo 'A=\"1'", "echo 'f() {'"] {
        let script = format!("source <({text}; exit 3) || exit 7; echo end");
        assert_eq!(run(&script, "", "failed").outcome["exit_code"], 7, "{script}");
    }
    for (script, printed) in [
        (". <(echo A=1; exit 3) || echo $? $A", "3 1\n"),
        ("if ! . <(echo A=1; false; echo B=2); then echo no $B; fi", "no\n"),
        (". <(echo 'A=$1'; exit 3) a || echo $? $A; . -- <(exit 4) || echo $?", "3 a\n4\n"),
        ("PATH=$PATH . <(exit 3) && echo yes; echo end", "end\n"),
        ("f() { . <(echo A=1; exit 3) || true; echo $A; }; f; export -f f; bash -ec f", "1\n1\n"),
        (". <(echo A=1) && . <(yes B=2 | head -1) || exit 1; echo $A $B", "1 2\n"),
    ] {
        assert_eq!(run(script, "", "succeeded").text(), printed, "{script}");
    }
}

#[test]
fn a_wrapped_file_has_its_name_everywhere() {
    let script = "exec 2>&1; echo 'who() { echo ${BASH_SOURCE[@]} ${FUNCNAME[@]} ${BASH_LINENO[@]}; caller 0; }' > util
. ./util; f() { :; }; false || . ./lib word || echo status $?; f; echo ${#BASH_SOURCE[@]}; env | grep -c ^BASH_SOURCE || :";
    for library in [
        "echo $? $1; : | cat; who",
        "f() { who | cat; }",
        "#!/bin/bash\nf() {\ncat <(who)\n}\nwho; return 3",
        ": | cat; trap 'echo $BASH_SOURCE' USR1; kill -USR1 $$; name=BASH_SOURCE; echo ${!name} ${BASH_SOURCE[@]##*/}",
        ": | cat\nno-such-program",
        ": | cat; echo 'who | cat' > inner; . \"${BASH_SOURCE%/*}/inner\"; who",
    ] {
        let folder = Folder::new();
        folder.write("in/lib", format!("{library}\n"));
        let ours = folder.start_body(&format!("sh('''{script}''', files: read_files(\"in/*\")) | stdout()"), "");
        let ours = ours.succeeds();
        let plain = folder.command("bash").args(["-ec", script]).current_dir(folder.path("in")).output().unwrap();
        assert_eq!(ours.text(), str::from_utf8(&plain.stdout).unwrap(), "{library}");
    }
    let traced = run("exec 2>&1; PS4='+${BASH_SOURCE-}:$LINENO '; set -x; . ./lib", "\n: here; : | cat", "succeeded");
    assert!(traced.text().contains("+./lib:2 : here\n"), "{}", traced.text());
}

#[test]
fn what_a_file_sources_from_its_own_folder_is_strict() {
    let outer = r#"echo '. "$(dirname "${BASH_SOURCE[0]}")/lib"' > outer; . ./outer"#;
    assert_eq!(run(outer, UNPACK, "failed").outcome["exit_code"], 3);
    assert_eq!(run(outer, SEARCH, "succeeded").text(), "found\n");
}

#[test]
fn files_have_their_names_beside_a_start_up_file() {
    let folder = Folder::new();
    folder.write("in/lib", "echo $BASH_SOURCE | cat");
    let body = r#"sh('''. ./lib''', files: read_files("in/*"), env: { BASH_ENV: "./lib" }) | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "./lib\n./lib\n");
}

/// Its pipe is nearly always full, as that of a job which waits for a slow reader is.
#[test]
fn a_process_that_prints_without_end_after_the_exit_fails_the_step() {
    for script in ["setsid yes &", "yes | cat &"] {
        let body = format!("sh('''{script}''') | sha256() | bytes() | stdout()");
        Folder::new().start_body(&body, "--grace 300ms").ends("failed").assert_says("`yes` still held its `stdout`");
    }
}

#[test]
fn a_failed_substitution_gives_its_own_status_whatever_the_shell_exits_with() {
    assert_eq!(run("trap 'exit 2' EXIT; cat <(exit 4)", "", "failed").outcome["exit_code"], 4);
}

#[test]
fn traps_and_included_text_see_no_relay_in_pipestatus() {
    let failure = "set +e; (exit 4) | seq 0 | { cat; exit 3; }";
    let library = "show() { echo ${PIPESTATUS[*]}; }";
    for script in [
        format!("trap 'echo ${{PIPESTATUS[*]}}' ERR; {failure}; true"),
        format!(": PIPESTATUS; . ./lib; trap show ERR; {failure}; true"),
        format!("{failure}; eval 'echo ${{PIPESTATUS[*]}}'"),
    ] {
        assert_eq!(run(&script, library, "succeeded").text(), "4 0 3\n", "{script}");
    }
    assert_fails_with(&format!(". ./lib; {failure}; show"), library, "name PIPESTATUS in the script too");
}

#[test]
fn a_sourced_file_starts_with_its_callers_pipestatus() {
    let library = "echo ${PIPESTATUS[*]} $? | cat";
    for (pipeline, seen) in [("(exit 4) | :", "4 0 0\n"), (": | : | : | : | (exit 3)", "0 0 0 0 3 3\n")] {
        let script = format!("set +e +o pipefail # PIPESTATUS\n{pipeline}; . ./lib");
        assert_eq!(run(&script, library, "succeeded").text(), seen, "{script}");
    }
}

#[test]
fn a_library_never_sees_a_relay_in_pipestatus() {
    let failure = "set +e; : | (exit 3); show";
    for stamp in ["$(date | cat)", "$(date | cat || true)"] {
        let library = format!("show() {{ echo \"{stamp} ${{PIPESTATUS[1]}}\"; }}");
        assert_fails_with(&format!(". ./lib; {failure}"), &library, "name PIPESTATUS in the script too");
    }
    let folder = Folder::new();
    folder.write("in/lib", "show() { echo ${PIPESTATUS[1]}; }");
    let body = format!("sh('''{failure}''', files: read_files(\"in/*\"), env: {{ BASH_ENV: \"./lib\" }}) | stdout()");
    assert_eq!(folder.start_body(&body, "").ends("succeeded").text(), "3\n");
}

#[test]
fn added_words_make_no_script_too_long_to_start() {
    let start = format!("unused() {{\n{}}}\ntext={}\n", "a | b\n".repeat(150), "é".repeat(140_000));
    let script = format!("{start}echo $# $0 $LINENO $(echo $text | tr -d é | wc -c); trap 'echo error' ERR; . ./lib");
    assert_eq!(run(&script, "echo $BASH_SOURCE | cat", "succeeded").text(), "0 bash 154 1\n./lib\n");
    assert_eq!(run(&format!("{start}exec {UNPACK}"), "", "failed").outcome["exit_code"], 3);
}

#[test]
fn a_debug_trap_that_subshells_inherit_does_not_run_itself() {
    let trap = "set -T; trap '((BASH_SUBSHELL < 5)) || { touch deep; exit; }' DEBUG";
    let script = format!("{trap}; env seq 0 | sort | cat; env seq 0 | sort; echo ${{PIPESTATUS[*]}}; [ ! -e deep ]");
    assert_eq!(run(&script, "", "succeeded").text(), "0 0\n");
}
