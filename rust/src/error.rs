use std::ffi::c_int;
use std::fmt;

/// Why a call failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Code {
    /// For a cause that has no code of its own.
    Failed = 1,
    /// None passes the filter, or fewer than `least_count`. Use no relay, and not any.
    TooFewRelays,
    /// Such as an unknown country.
    BadArgument,
    /// A checkpoint or state is unreadable, damaged or foreign, or cannot be saved.
    BadFile,
    /// Get a new one.
    CheckpointTooOld,
    /// No source has given a verdict that passes the checks. Try later.
    NoVerdict,
    /// The verdict has expired, and no source has given a later one. Try later.
    Expired,
    /// The clock is behind a checked verdict's close, so no older one is used.
    WrongClock,
    /// Memory has run out.
    OutOfMemory = 10,
}

/// A failure. Its text names the cause for a person.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The cause for a program.
    pub code: Code,
    message: String,
}

impl Error {
    pub(crate) fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub(crate) fn numbered(number: c_int, message: String) -> Self {
        use Code::*;
        let codes = [TooFewRelays, BadArgument, BadFile, CheckpointTooOld, NoVerdict, Expired, WrongClock, OutOfMemory];
        Self::new(codes.into_iter().find(|&code| code as c_int == number).unwrap_or(Failed), message)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Error {}
