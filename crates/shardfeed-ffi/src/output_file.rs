//! A new file that is deleted unless its content is complete.

use std::io;

use tokio::{fs::File, io::AsyncWriteExt};

/// Dropping it before [`OutputFile::commit`], as an error or a cancelled call does, deletes the file.
pub(crate) struct OutputFile<'a> {
    path: &'a str,
    file: File,
    is_committed: bool,
}

impl<'a> OutputFile<'a> {
    /// This blocks, because a cancelled task could create the file after its caller has returned.
    pub(crate) fn create(path: &'a str) -> io::Result<Self> {
        Ok(Self {
            path,
            file: std::fs::File::create_new(path)?.into(),
            is_committed: false,
        })
    }

    pub(crate) async fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.file.write_all(chunk).await
    }

    /// Makes the file durable and keeps it.
    pub(crate) async fn commit(mut self) -> io::Result<()> {
        self.file.flush().await?;
        self.file.sync_all().await?;
        shardfeed_node::sync_parent_directory(self.path.as_ref())?;
        self.is_committed = true;
        Ok(())
    }
}

impl Drop for OutputFile<'_> {
    fn drop(&mut self) {
        if !self.is_committed {
            std::fs::remove_file(self.path).ok();
        }
    }
}
