//! The commits that a relay has reported, kept on its disk so that `--resume` can check that none
//! was lost. A line is written only after its commit, so the file never claims too much.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use crate::node_view::LogRange;

const FILE_NAME: &str = "lab-commits.jsonl";

/// Appends to the log in a relay's data directory.
#[derive(Debug)]
pub(super) struct CommitLog(File);

impl CommitLog {
    pub(super) fn open(directory: &Path) -> std::io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let mut file = File::options()
            .append(true)
            .create(true)
            .open(directory.join(FILE_NAME))?;
        // Ends a line that a power loss cut short.
        file.write_all(b"\n")?;
        Ok(Self(file))
    }

    pub(super) fn append_commit(
        &mut self,
        time_s: f64,
        ranges: &[LogRange],
    ) -> std::io::Result<()> {
        self.0
            .write_all((serde_json::to_string(&(time_s, ranges))? + "\n").as_bytes())
    }

    pub(super) fn sync_data(&self) -> std::io::Result<()> {
        self.0.sync_data()
    }
}

/// Reads the complete lines of the log in `directory`. Returns `None` if there is no log.
pub(super) fn read_commit_log(
    directory: &Path,
) -> Option<impl Iterator<Item = (f64, Vec<LogRange>)> + use<>> {
    let lines = BufReader::new(File::open(directory.join(FILE_NAME)).ok()?).split(b'\n');
    Some(
        lines
            .map_while(Result::ok)
            .filter_map(|line| serde_json::from_slice(&line).ok()),
    )
}
