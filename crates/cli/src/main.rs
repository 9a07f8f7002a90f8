fn main() -> std::process::ExitCode {
    offshoot::main_with(|_| {})
}
