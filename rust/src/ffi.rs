//! The declarations of driftway_core.h, and the passing of values to and from it.

use crate::{Code, Error};
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub type Client = c_void;

#[repr(C)]
pub struct Setting {
    name: *const c_char,
    value: *const c_char,
}

#[repr(C)]
pub struct Bytes {
    pub data: *const u8,
    pub size: usize,
}

#[repr(C)]
pub struct Router {
    texts: [*const c_char; 3],
    bandwidth: u32,
}

#[repr(C)]
pub struct Relay {
    pub id: *const c_char,
    pub addresses: *const c_char,
    pub country: *const c_char,
    pub status: *const c_char,
    pub reason: *const c_char,
    pub possible_countries: *const c_char,
    diagnostics: [f64; 4],
    pub verified_since_epoch: i64,
    pub margin: u16,
    pub within_km: u16,
    pub basis: *const c_char,
    router: Router,
    pub weight: f64,
    pub claimed_latitude: f64,
    pub claimed_longitude: f64,
}

#[repr(C)]
pub struct Summary {
    pub epoch: u32,
    pub closed_at: i64,
    pub valid_until: i64,
    pub enrolled: u32,
    pub directory_size: u32,
}

#[repr(C)]
pub struct Choice {
    pub count: usize,
    pub account: *const c_char,
    pub summary: Summary,
    pub successor_due: i64,
    pub expired_for: i64,
    pub restarted_at_epoch: i64,
    pub network: *const c_char,
}

pub const DONE: u32 = 0;
pub const GET: u32 = 1;
pub const DROP: u32 = 2;

#[repr(C)]
#[derive(Clone, Copy)]
pub struct Action {
    pub kind: u32,
    pub download: u32,
    pub url: *const c_char,
    pub most_bytes: u32,
    pub wait_ms: u32,
}

type Entropy = [u8; 32];

unsafe extern "C" {
    pub safe fn driftway_new() -> *mut Client;
    pub fn driftway_free(client: *mut Client);
    pub fn driftway_error(client: *const Client) -> *const c_char;
    pub fn driftway_configure(client: *mut Client, settings: *const Setting, count: usize) -> c_int;
    pub fn driftway_load_bytes(client: *mut Client, trusted: *const u8, size: usize) -> c_int;
    pub fn driftway_resume_bytes(client: *mut Client, state: *const u8, size: usize, now: i64) -> c_int;
    pub fn driftway_save(client: *mut Client, state: &mut Bytes) -> c_int;
    pub fn driftway_state_suffix(client: *mut Client, suffix: &mut *const c_char) -> c_int;
    pub fn driftway_is_foreign_state(
        client: *mut Client,
        state: *const u8,
        size: usize,
        is_foreign: &mut c_int,
    ) -> c_int;
    pub fn driftway_check_direct(
        client: *mut Client,
        url: *const c_char,
        environment: *const *const c_char,
        count: usize,
    ) -> c_int;
    pub fn driftway_begin_refresh(client: *mut Client, entropy: &Entropy) -> c_int;
    pub fn driftway_step(client: *mut Client, now_ms: i64, steady_ms: i64, action: &mut *const Action) -> c_int;
    pub fn driftway_progress(client: *mut Client, download: u32, received: usize, stated: i64) -> c_int;
    pub fn driftway_deliver(
        client: *mut Client,
        download: u32,
        status: c_int,
        retry_after: *const c_char,
        body: *const u8,
        size: usize,
    ) -> c_int;
    pub fn driftway_redirect(client: *mut Client, download: u32, status: c_int, location: *const c_char) -> c_int;
    pub fn driftway_notices(client: *const Client) -> *const c_char;
    pub fn driftway_plan_refresh(client: *mut Client, entropy: &Entropy, now: i64, when: &mut i64) -> c_int;
    pub fn driftway_sleep_before_refresh(
        client: *mut Client,
        entropy: &Entropy,
        now_ms: i64,
        steady_ms: i64,
        sleep_ms: &mut u32,
    ) -> c_int;
    pub fn driftway_choose_at(
        client: *mut Client,
        settings: *const Setting,
        count: usize,
        now: i64,
        choice: &mut *const Choice,
    ) -> c_int;
    pub fn driftway_choice_free(choice: *const Choice);
    pub fn driftway_pick(choice: *const Choice, entropy: &Entropy) -> usize;
    pub fn driftway_relay_at(choice: *const Choice, place: usize) -> *const Relay;
    pub fn driftway_relay_free(relay: *const Relay);

    fn getentropy(buffer: *mut c_void, size: usize) -> c_int;
}

pub fn entropy() -> Entropy {
    let mut bytes = Entropy::default();
    // SAFETY: the buffer has that size.
    let status = unsafe { getentropy(bytes.as_mut_ptr().cast(), bytes.len()) };
    assert!(status == 0, "the system has no random bytes: {}", std::io::Error::last_os_error());
    bytes
}

/// # Safety
/// `text` must be a C string.
pub unsafe fn string_of(text: *const c_char) -> String {
    // SAFETY: the caller's promise.
    unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned()
}

pub fn time_of(unix_seconds: i64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(unix_seconds.try_into().unwrap_or(0))
}

pub fn unix_ms(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis().try_into().unwrap_or(i64::MAX)
}

/// Calls `with` on those settings that have a value.
pub fn with_settings<'a>(
    settings: impl IntoIterator<Item = (&'a CStr, Option<String>)>,
    with: impl FnOnce(*const Setting, usize) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut texts = Vec::new();
    for (name, value) in settings {
        let Some(value) = value else { continue };
        let refusal = |_| Error::new(Code::BadArgument, format!("{} has a null character", name.to_string_lossy()));
        texts.push((name, CString::new(value).map_err(refusal)?));
    }
    let array: Vec<_> =
        texts.iter().map(|(name, value)| Setting { name: name.as_ptr(), value: value.as_ptr() }).collect();
    with(array.as_ptr(), array.len())
}

pub fn switch(is_on: bool) -> Option<String> {
    is_on.then(|| "1".into())
}
