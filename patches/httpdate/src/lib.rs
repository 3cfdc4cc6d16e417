//! Replaces the crate `httpdate`, which panics on a time before 1970 or after 9999. hyper formats the
//! current time on every server connection, also without a `Date` header, and uses nothing else of it.

use std::fmt;
use std::time::SystemTime;

use jiff::Timestamp;
use jiff::fmt::StdFmtWrite;
use jiff::fmt::rfc2822::DateTimePrinter;

/// A time that displays as the 29 bytes of an HTTP date. One that is out of range becomes the Unix epoch.
#[derive(Debug, Clone, Copy)]
pub struct HttpDate(Timestamp);

impl From<SystemTime> for HttpDate {
    fn from(time: SystemTime) -> Self {
        Self(
            Timestamp::try_from(time)
                .unwrap_or_default()
                .max(Timestamp::UNIX_EPOCH),
        )
    }
}

impl fmt::Display for HttpDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        DateTimePrinter::new()
            .print_timestamp_rfc9110(&self.0, StdFmtWrite(formatter))
            .or(Err(fmt::Error))
    }
}
