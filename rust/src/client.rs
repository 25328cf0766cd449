//! Carries out what the core asks for. Every check, and every choice of a mirror or a relay, is the core's.

use crate::core::Core;
use crate::download::Downloads;
use crate::ffi::{self, switch, unix_ms};
use crate::{Choice, Code, Error, Filter, Http, state};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{io, ptr, thread};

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

/// For so long `choose` waits for a new verdict to be saved.
const USUAL_SAVE: Duration = Duration::from_secs(5);

/// A verdict is used only once it is saved, or the next run could be set back.
enum Saving {
    Done,
    Since(Instant),
    Failed(Error),
}

struct Held {
    core: Core,
    saving: Saving,
}

impl Deref for Held {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.core
    }
}

fn bad_state(path: &Path, cause: io::Error) -> Error {
    Error::new(Code::BadFile, format!("the state {} cannot be read or saved: {cause}", path.display()))
}

/// Holds the latest verdict that it has checked. Threads may share it, and choose while another refreshes.
pub struct Client {
    /// Never held over a download or a file.
    core: Mutex<Held>,
    saved: Condvar,
    opened_at: Instant,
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
        let core = Core::new();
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
        // An onion shows that the user means Tor, and so would not have the other sources asked directly.
        named
            .iter()
            .try_for_each(|url| http.may_get(url))
            .map_err(|cause| Error::new(Code::BadArgument, cause.to_string()))?;
        let clock = options.clock.unwrap_or(SystemTime::now);
        let (core, state) = (Mutex::new(Held { core, saving: Saving::Done }), state.map(Into::into));
        let client = Self {
            core,
            saved: Condvar::new(),
            opened_at: Instant::now(),
            refreshing: Mutex::default(),
            state,
            http: Arc::new(http),
            clock,
        };
        client.resume().map(|()| client)
    }

    /// Gets the current verdict, and saves the state. It fails unless the client then has a verdict that it may use.
    pub fn refresh(&self) -> Result<(), Error> {
        let _alone = self.refreshing.lock().unwrap();
        self.resume().ok(); // Another run may have kept the checkpoint young. A fault shows in the saving.
        let mut downloads = Downloads::new(self.http.clone());
        let mut core = self.core();
        // SAFETY: the handle is locked.
        core.check(unsafe { ffi::driftway_begin_refresh(core.handle, &ffi::entropy()) })?;
        let outcome = loop {
            match self.step(&core, &mut downloads) {
                Ok(Some(time)) => {
                    drop(core);
                    let ended = downloads.wait(time);
                    core = self.core();
                    ended.map_or(Ok(()), |(number, answer, received)| core.deliver(number, answer, received))?;
                }
                over => break over.map(drop),
            }
        };
        drop(downloads);
        self.save(core).and(outcome)
    }

    /// What the user should know of the last refresh, such as mirrors that lied, or a restart of the network.
    pub fn notices(&self) -> Vec<String> {
        let core = self.core();
        // SAFETY: the handle is locked, and the text is copied at once.
        unsafe { ffi::string_of(ffi::driftway_notices(core.handle)) }.lines().map(Into::into).collect()
    }

    /// How long to wait for the next refresh. Ask once after each, also one that failed: the time is drawn anew at each
    /// call, since a fixed minute would mark you. A plain sleep does not count a suspend, as [`Self::await_refresh`] does.
    pub fn plan_refresh(&self) -> Result<Duration, Error> {
        let (core, now, mut when) = (self.core(), self.now(), 0);
        // SAFETY: the handle is locked.
        core.check(unsafe { ffi::driftway_plan_refresh(core.handle, &ffi::entropy(), now, &mut when) })?;
        Ok(Duration::from_secs((when - now).try_into().unwrap_or(0)))
    }

    /// Sleeps until the next refresh is due, by either clock.
    pub fn await_refresh(&self) -> Result<(), Error> {
        loop {
            let (core, now_ms, mut ms) = (self.core(), unix_ms((self.clock)()), 0);
            // SAFETY: the handle is locked.
            core.check(unsafe {
                ffi::driftway_sleep_before_refresh(core.handle, &ffi::entropy(), now_ms, self.steady_ms(), &mut ms)
            })?;
            drop(core);
            if ms == 0 {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(ms.into()));
        }
    }

    /// The relays that pass, without waiting for a download. It fails if there are none, or no valid verdict: use no
    /// relay then.
    pub fn choose(&self, filter: Filter) -> Result<Choice, Error> {
        let (core, mut choice) = (self.saved_core()?, ptr::null());
        // SAFETY: the handle is locked, and on success the choice is ours.
        unsafe {
            ffi::with_settings(filter.settings(), |array, count| {
                core.check(ffi::driftway_choose_at(core.handle, array, count, self.now(), &mut choice))
            })?;
            Ok(Choice::own(choice))
        }
    }

    /// Starts and drops downloads, until the core says for how long to wait, or that it is done.
    fn step(&self, core: &Core, downloads: &mut Downloads) -> Result<Option<Duration>, Error> {
        loop {
            // SAFETY: the handle is locked, and the action is read before the next step.
            unsafe {
                for (number, bytes, stated) in downloads.progress() {
                    core.check(ffi::driftway_progress(core.handle, number, bytes, stated))?;
                }
                let (steady_ms, mut action) = (self.steady_ms(), ptr::null());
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

    fn own_path(&self, named: &Path) -> io::Result<PathBuf> {
        let suffix = self.core().state_suffix()?;
        state::own_path(named, &suffix, |kept| self.core().is_foreign(kept))
    }

    fn resume(&self) -> Result<(), Error> {
        let Some(path) = &self.state else { return Ok(()) };
        let kept = self.own_path(path).and_then(|own| state::read(&own));
        kept.and_then(|kept| self.core().resume(kept, self.now())).map_err(|cause| bad_state(path, cause))
    }

    /// Takes in what other runs have saved meanwhile, so that none is ever set back.
    fn save(&self, mut core: MutexGuard<'_, Held>) -> Result<(), Error> {
        let Some(path) = &self.state else { return Ok(()) };
        core.saving = Saving::Since(Instant::now());
        drop(core);
        let own = self.own_path(path);
        let merge = |kept| {
            let core = self.core();
            core.resume(kept, self.now()).and_then(|()| core.saved())
        };
        let saved = own.and_then(|own| state::update(&own, merge)).map_err(|cause| bad_state(path, cause));
        self.core().saving = saved.clone().map_or_else(Saving::Failed, |()| Saving::Done);
        self.saved.notify_all();
        saved
    }

    fn saved_core(&self) -> Result<MutexGuard<'_, Held>, Error> {
        let mut core = self.core();
        loop {
            let left = match &core.saving {
                Saving::Done => return Ok(core),
                Saving::Failed(error) => return Err(error.clone()),
                Saving::Since(start) => USUAL_SAVE.checked_sub(start.elapsed()),
            };
            let waits = || Error::new(Code::BadFile, "the state is not saved yet: another run or the disk holds it up");
            core = self.saved.wait_timeout(core, left.ok_or_else(waits)?).unwrap().0;
        }
    }

    fn core(&self) -> MutexGuard<'_, Held> {
        self.core.lock().unwrap()
    }

    fn steady_ms(&self) -> i64 {
        self.opened_at.elapsed().as_millis() as i64
    }

    fn now(&self) -> i64 {
        unix_ms((self.clock)()) / 1000
    }
}
