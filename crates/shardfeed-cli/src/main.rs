//! The `shardfeed` binary.

fn main() -> std::process::ExitCode {
    shardfeed_cli::run_program()
}
