#![doc = include_str!("../README.md")]

mod choice;
mod client;
mod core;
mod curl;
mod download;
mod error;
mod ffi;
mod state;

pub use choice::{Basis, Choice, Filter, Relay};
pub use client::{Client, Options};
pub use curl::Curl;
pub use download::{Answer, Http};
pub use error::{Code, Error};
