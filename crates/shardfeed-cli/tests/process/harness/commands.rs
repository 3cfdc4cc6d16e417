//! Subcommands run against a test node.

use std::process::{Command, Output};

use serde_json::Value;

use super::{EXECUTABLE, TestNode};

impl TestNode {
    /// Runs a subcommand against this node.
    pub fn run_command(&self, arguments: &[&str]) -> Output {
        Command::new(EXECUTABLE)
            .arg("--data-dir")
            .arg(self.data_directory())
            .args(arguments)
            .output()
            .unwrap()
    }

    /// Runs a subcommand that must succeed, and returns its output without the final newline.
    #[track_caller]
    pub fn run_text_command(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        String::from_utf8(output.stdout)
            .unwrap()
            .trim_end()
            .to_owned()
    }

    /// Runs a subcommand that must succeed with `--json`, and parses its output.
    #[track_caller]
    pub fn run_json_command(&self, arguments: &[&str]) -> Value {
        self.run_text_command(&[&["--json"], arguments].concat())
            .parse()
            .unwrap()
    }

    /// Runs a subcommand that must exit with code 1, and returns its standard error.
    #[track_caller]
    pub fn run_failing_command(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert_eq!(output.status.code(), Some(1), "{arguments:?}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}
