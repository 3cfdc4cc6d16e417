//! `shardfeed export`.

use std::path::Path;

use anyhow::Result;
use jiff::{Timestamp, tz::TimeZone};

use super::{blobs::download_file, context::Context};

pub(super) fn export_archive(context: &Context, output_path: &Path) -> Result<()> {
    let minutes = TimeZone::system().to_offset(Timestamp::now()).seconds() / 60;
    download_file(
        context,
        &format!("/v1/export?utc_offset_minutes={minutes}"),
        output_path,
    )
}
