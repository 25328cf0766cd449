//! Carries out what the core asks for. Every check, and every choice of a mirror or a relay, is the core's.

use crate::download::Downloads;
use crate::ffi::{self, switch, unix_ms};
use crate::{Choice, Code, Error, Filter, Http, state};
use std::ffi::{CString, c_int};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{io, ptr};

/// How a [`Client`] finds verdicts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options<'a> {
    /// URLs to ask in place of the network's mirrors. An empty list is an error.
    pub from: Option<&'a [&'a str]>,
    /// Of the network's mirrors, ask only those with HTTPS.
    pub https_only: bool,
    /// The downloads take a proxy or a circuit, so sound mirrors are slower.
    pub proxied: bool,
    /// For how long a source may stall, 20 by default.
    pub timeout_seconds: Option<u32>,
    /// For how long, up to 24, to go on with an expired verdict if no source has a later one.
    pub allow_expired_hours: Option<u32>,
    /// In place of the system's clock.
    pub clock: Option<fn() -> SystemTime>,
}

struct Core {
    handle: *mut ffi::Client,
    /// Why the last refresh could not be saved. Its verdict is not used then, since the next run could be set back.
    unsaved: Option<Error>,
}

// SAFETY: the library lets any thread use a client, one at a time.
unsafe impl Send for Core {}

impl Core {
    fn check(&self, code: c_int) -> Result<(), Error> {
        // SAFETY: the handle lives as long as `self`, and the text is copied at once.
        let message = || unsafe { ffi::string_of(ffi::driftway_error(self.handle)) };
        if code == 0 { Ok(()) } else { Err(Error::numbered(code, message())) }
    }

    fn resume(&mut self, kept: Option<Vec<u8>>, now: i64) -> io::Result<()> {
        let Some(kept) = kept else { return Ok(()) };
        // SAFETY: the pointer and the size are one slice's.
        self.check(unsafe { ffi::driftway_resume_bytes(self.handle, kept.as_ptr(), kept.len(), now) })
            .map_err(io::Error::other)
    }

    fn saved(&mut self) -> io::Result<Vec<u8>> {
        let mut state = ffi::Bytes { data: ptr::null(), size: 0 };
        // SAFETY: on success the bytes last until the next call, and they are copied before that.
        unsafe {
            self.check(ffi::driftway_save(self.handle, &mut state)).map_err(io::Error::other)?;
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

fn bad_state(path: &Path, cause: io::Error) -> Error {
    Error::new(Code::BadFile, format!("the state {} cannot be read or saved: {cause}", path.display()))
}

/// Holds the latest verdict that it has checked. Threads may share it, and choose while another refreshes.
pub struct Client {
    core: Mutex<Core>,
    refreshing: Mutex<()>,
    state: Option<PathBuf>,
    http: Arc<dyn Http>,
    clock: fn() -> SystemTime,
}

impl Client {
    /// Starts from the bytes of a checkpoint, and downloads nothing yet.
    ///
    /// `state` is the file that refuses a rollback and keeps the checkpoint young. With none, nothing outlasts the
    /// client.
    pub fn open(checkpoint: &[u8], state: Option<&Path>, http: impl Http, options: Options) -> Result<Self, Error> {
        let mut core = Core { handle: ffi::driftway_new(), unsaved: None };
        assert!(!core.handle.is_null(), "memory has run out");
        // An empty list goes on as an empty value, which is refused: it must not come to mean any mirror at all.
        let named = options.from.map_or(&[][..], |urls| if urls.is_empty() { &[""] } else { urls });
        let settings = named.iter().map(|&url| (c"from", Some(url.into()))).chain([
            (c"https_only", switch(options.https_only)),
            (c"proxied", switch(options.proxied)),
            (c"timeout", options.timeout_seconds.map(|seconds| seconds.to_string())),
            (c"allow_expired", options.allow_expired_hours.map(|hours| hours.to_string())),
        ]);
        // SAFETY: each pointer comes with its own count.
        unsafe {
            ffi::with_settings(settings, |array, count| {
                core.check(ffi::driftway_configure(core.handle, array, count))
            })?;
            core.check(ffi::driftway_load_bytes(core.handle, checkpoint.as_ptr(), checkpoint.len()))?;
        }
        let clock = options.clock.unwrap_or(SystemTime::now);
        if let Some(path) = state {
            let resumed = state::read(path).and_then(|kept| core.resume(kept, unix_ms(clock()) / 1000));
            resumed.map_err(|cause| bad_state(path, cause))?;
        }
        let (core, state) = (Mutex::new(core), state.map(Into::into));
        Ok(Self { core, refreshing: Mutex::default(), state, http: Arc::new(http), clock })
    }

    /// Gets the current verdict, and saves the state. It fails unless the client then has a verdict that it may use.
    pub fn refresh(&self) -> Result<(), Error> {
        let _alone = self.refreshing.lock().unwrap();
        let mut downloads = Downloads::new(self.http.clone());
        let start = Instant::now();
        let mut core = self.core();
        // SAFETY: the handle is locked.
        core.check(unsafe { ffi::driftway_begin_refresh(core.handle, &ffi::entropy()) })?;
        let outcome = loop {
            match self.step(&core, &mut downloads, start) {
                Ok(Some(time)) => {
                    drop(core);
                    let ended = downloads.wait(time);
                    core = self.core();
                    if let Some((number, answer, body)) = ended {
                        let pause = answer.retry_after.and_then(|text| CString::new(text).ok());
                        let pause = pause.as_deref().map_or(ptr::null(), |text| text.as_ptr());
                        let (handle, status) = (core.handle, answer.status.into());
                        // SAFETY: the handle is locked, and the text and the body outlast the call.
                        let code =
                            unsafe { ffi::driftway_deliver(handle, number, status, pause, body.as_ptr(), body.len()) };
                        core.check(code)?;
                    }
                }
                over => break over.map(drop),
            }
        };
        self.save(&mut core).and(outcome)
    }

    /// What the user should know of the last refresh, such as mirrors that lied, or a restart of the network.
    pub fn notices(&self) -> Vec<String> {
        let core = self.core();
        // SAFETY: the handle is locked, and the text is copied at once.
        unsafe { ffi::string_of(ffi::driftway_notices(core.handle)) }.lines().map(Into::into).collect()
    }

    /// How long to wait for the next refresh. Ask once after each, also one that failed: the time is drawn anew at each
    /// call, since a fixed minute would mark you.
    pub fn plan_refresh(&self) -> Result<Duration, Error> {
        let (core, now, mut when) = (self.core(), self.now(), 0);
        // SAFETY: the handle is locked.
        core.check(unsafe { ffi::driftway_plan_refresh(core.handle, &ffi::entropy(), now, &mut when) })?;
        Ok(Duration::from_secs((when - now).try_into().unwrap_or(0)))
    }

    /// The relays that pass, without waiting for a download. It fails if there are none, or no valid verdict: use no
    /// relay then.
    pub fn choose(&self, filter: Filter) -> Result<Choice, Error> {
        let (core, mut choice) = (self.core(), ptr::null());
        core.unsaved.clone().map_or(Ok(()), Err)?;
        // SAFETY: the handle is locked, and on success the choice is ours.
        unsafe {
            ffi::with_settings(filter.settings(), |array, count| {
                core.check(ffi::driftway_choose_at(core.handle, array, count, self.now(), &mut choice))
            })?;
            Ok(Choice::own(choice))
        }
    }

    /// Starts and drops downloads, until the core says for how long to wait, or that it is done.
    fn step(&self, core: &Core, downloads: &mut Downloads, start: Instant) -> Result<Option<Duration>, Error> {
        loop {
            // SAFETY: the handle is locked, and the action is read before the next step.
            unsafe {
                for (number, bytes) in downloads.progress() {
                    core.check(ffi::driftway_progress(core.handle, number, bytes, -1))?;
                }
                let (steady_ms, mut action) = (start.elapsed().as_millis() as i64, ptr::null());
                core.check(ffi::driftway_step(core.handle, unix_ms((self.clock)()), steady_ms, &mut action))?;
                let ffi::Action { kind, download, url, most_bytes, wait_ms } = *action;
                match kind {
                    ffi::DONE => return Ok(None),
                    ffi::GET => downloads.start(download, ffi::string_of(url), most_bytes as usize),
                    ffi::DROP => downloads.abandon(download),
                    _ => return Ok(Some(Duration::from_millis(wait_ms.into()))),
                }
            }
        }
    }

    /// Takes in what other runs have saved meanwhile, so that none is ever set back.
    fn save(&self, core: &mut Core) -> Result<(), Error> {
        let Some(path) = &self.state else { return Ok(()) };
        let saved = state::update(path, |kept| core.resume(kept, self.now()).and_then(|()| core.saved()));
        core.unsaved = saved.err().map(|cause| bad_state(path, cause));
        core.unsaved.clone().map_or(Ok(()), Err)
    }

    fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock().unwrap()
    }

    fn now(&self) -> i64 {
        unix_ms((self.clock)()) / 1000
    }
}
