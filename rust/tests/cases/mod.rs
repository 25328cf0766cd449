use std::cell::Cell;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

thread_local! {
    pub static NOW: Cell<u64> = const { Cell::new(0) };
}

pub fn clock() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(NOW.get())
}

pub fn file(name: &str) -> Vec<u8> {
    std::fs::read(format!("../tests/vectors/client/{name}")).unwrap()
}

/// Each is its name and then its lines. The top of cases.txt explains them.
pub fn cases() -> Vec<String> {
    String::from_utf8(file("cases.txt")).unwrap().split("\ncase ").skip(1).map(String::from).collect()
}
