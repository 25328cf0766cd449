//! One client of the C library.

use crate::download::Received;
use crate::{Answer, Error, ffi};
use std::ffi::{CString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::{env, io, ptr};

pub struct Core {
    pub handle: *mut ffi::Client,
}

// SAFETY: the library lets any thread use a client, one at a time.
unsafe impl Send for Core {}

impl Core {
    pub fn new() -> Self {
        let handle = ffi::driftway_new();
        assert!(!handle.is_null(), "memory has run out");
        Self { handle }
    }

    pub fn check(&self, code: c_int) -> Result<(), Error> {
        // SAFETY: the handle lives as long as `self`, and the text is copied at once.
        let message = || unsafe { ffi::string_of(ffi::driftway_error(self.handle)) };
        if code == 0 { Ok(()) } else { Err(Error::numbered(code, message())) }
    }

    fn check_io(&self, code: c_int) -> io::Result<()> {
        self.check(code).map_err(io::Error::other)
    }

    pub fn check_direct(&self, url: &str) -> io::Result<()> {
        let variables = env::vars_os().map(|(name, value)| [name.as_bytes(), b"=", value.as_bytes()].concat());
        let variables = variables.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let (url, array) = (CString::new(url)?, variables.iter().map(|each| each.as_ptr()).collect::<Vec<_>>());
        // SAFETY: the array comes with its own count, and all texts outlast the call.
        self.check_io(unsafe { ffi::driftway_check_direct(self.handle, url.as_ptr(), array.as_ptr(), array.len()) })
    }

    pub fn deliver(
        &self,
        number: u32,
        answer: Answer,
        Received { bytes, location, .. }: Received,
    ) -> Result<(), Error> {
        let [location, pause] =
            [location, answer.retry_after].map(|text| text.and_then(|text| CString::new(text).ok()));
        let (status, pause) = (c_int::from(answer.status), pause.as_deref().map_or(ptr::null(), |text| text.as_ptr()));
        // SAFETY: the texts and the body outlast the call.
        self.check(unsafe {
            match location.filter(|_| status / 100 == 3) {
                Some(location) => ffi::driftway_redirect(self.handle, number, status, location.as_ptr()),
                None => ffi::driftway_deliver(self.handle, number, status, pause, bytes.as_ptr(), bytes.len()),
            }
        })
    }

    pub fn state_suffix(&self) -> io::Result<String> {
        let mut suffix = ptr::null();
        // SAFETY: on success the text lasts until the next call, and it is copied before that.
        unsafe {
            self.check_io(ffi::driftway_state_suffix(self.handle, &mut suffix))?;
            Ok(ffi::string_of(suffix))
        }
    }

    pub fn is_foreign(&self, state: &[u8]) -> io::Result<bool> {
        let mut answer = 0;
        // SAFETY: the pointer and the size are one slice's.
        self.check_io(unsafe {
            ffi::driftway_is_foreign_state(self.handle, state.as_ptr(), state.len(), &mut answer)
        })?;
        Ok(answer != 0)
    }

    pub fn resume(&self, kept: Option<Vec<u8>>, now: i64) -> io::Result<()> {
        let Some(kept) = kept else { return Ok(()) };
        // SAFETY: the pointer and the size are one slice's.
        self.check_io(unsafe { ffi::driftway_resume_bytes(self.handle, kept.as_ptr(), kept.len(), now) })
    }

    pub fn saved(&self) -> io::Result<Vec<u8>> {
        let mut state = ffi::Bytes { data: ptr::null(), size: 0 };
        // SAFETY: on success the bytes last until the next call, and they are copied before that.
        unsafe {
            self.check_io(ffi::driftway_save(self.handle, &mut state))?;
            Ok(std::slice::from_raw_parts(state.data, state.size).to_vec())
        }
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        // SAFETY: it has no other owner.
        unsafe { ffi::driftway_free(self.handle) }
    }
}
