use crate::ffi::{self, string_of, switch, time_of};
use std::ffi::CStr;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

/// Who vouches for a relay, from the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// Only its own town.
    OwnTown,
    /// Witnesses elsewhere.
    OtherPlaces,
    /// A random jury.
    Proven,
}

impl Basis {
    /// As the verdict's text forms have it.
    pub fn name(self) -> &'static str {
        match self {
            Self::OwnTown => "own-town",
            Self::OtherPlaces => "other-places",
            Self::Proven => "proven",
        }
    }

    /// The inverse of [`name`](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        [Self::OwnTown, Self::OtherPlaces, Self::Proven].into_iter().find(|basis| basis.name() == name)
    }
}

/// The options of `driftway-audit fetch`. A list has codes and groups, such as `"IS,@eu"`. The default passes every
/// verified relay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filter<'a> {
    /// Of each of these, only the relays with the strongest evidence pass.
    pub country: Option<&'a str>,
    /// The evidence must rule out all of these.
    pub not_in: Option<&'a str>,
    /// The weakest basis that passes.
    pub least_basis: Option<Basis>,
    /// So many witnesses would have to be lying.
    pub least_margin: Option<u16>,
    /// Fail if fewer relays pass.
    pub least_count: Option<usize>,
    /// A country's weaker relays pass too.
    pub any_evidence: bool,
    /// So do those that are not verified.
    pub all: bool,
}

impl Filter<'_> {
    pub(crate) fn settings(&self) -> [(&'static CStr, Option<String>); 7] {
        [
            (c"country", self.country.map(Into::into)),
            (c"not_in", self.not_in.map(Into::into)),
            (c"least_basis", self.least_basis.map(|basis| basis.name().into())),
            (c"least_margin", self.least_margin.map(|margin| margin.to_string())),
            (c"least_count", self.least_count.map(|count| count.to_string())),
            (c"any_evidence", switch(self.any_evidence)),
            (c"all", switch(self.all)),
        ]
    }
}

/// One row of the verdict.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Relay {
    /// Its operator chose this, so treat it as a stranger's text.
    pub id: String,
    /// As measured.
    pub addresses: Vec<IpAddr>,
    /// As claimed.
    pub country: String,
    /// In degrees.
    pub claimed_latitude: f64,
    /// In degrees.
    pub claimed_longitude: f64,
    /// Only `"verified"` is acceptance.
    pub status: String,
    /// Why it has that status.
    pub reason: String,
    /// Empty if the evidence rules out none.
    pub possible_countries: Vec<String>,
    /// It has been verified in every epoch from this one.
    pub verified_since_epoch: Option<u32>,
    /// So many witnesses would have to be lying.
    pub margin: u16,
    /// Its witnesses rule out places beyond this. 20015 if they do not, and 0 unless verified.
    pub within_km: u16,
    /// None if it has no proof of its own.
    pub basis: Option<Basis>,
    /// [`Choice::pick`] draws in proportion to this.
    pub weight: f64,
}

/// The relays that passed a filter, in the order of their ids. It never changes, so choose again for each use.
#[derive(Debug)]
#[non_exhaustive]
pub struct Choice {
    /// What each filter removed, in words.
    pub account: String,
    /// The network's id, in hex.
    pub network: String,
    /// The verdict's.
    pub epoch: u32,
    /// When that epoch closed.
    pub closed_at: SystemTime,
    /// When the verdict expires.
    pub valid_until: SystemTime,
    /// From then on a later verdict may exist.
    pub successor_due: SystemTime,
    /// Always zero without [`allow_expired_hours`](crate::Options::allow_expired_hours).
    pub expired_for: Duration,
    /// The first epoch after the last restart of the network that the client has followed.
    pub restarted_at_epoch: Option<u32>,
    /// The relays that take part.
    pub enrolled: u32,
    /// All of the network's relays, if the verdict says.
    pub directory_size: Option<u32>,
    count: usize,
    handle: *const ffi::Choice,
}

// SAFETY: the library lets threads share a choice, and it outlives its client.
unsafe impl Send for Choice {}
// SAFETY: the same.
unsafe impl Sync for Choice {}

impl Choice {
    /// # Safety
    /// `handle` must be the library's, and have no other owner.
    pub(crate) unsafe fn own(handle: *const ffi::Choice) -> Self {
        // SAFETY: the library has filled in every field.
        unsafe {
            let made = &*handle;
            Self {
                account: string_of(made.account),
                network: string_of(made.network),
                epoch: made.summary.epoch,
                closed_at: time_of(made.summary.closed_at),
                valid_until: time_of(made.summary.valid_until),
                successor_due: time_of(made.successor_due),
                expired_for: Duration::from_secs(made.expired_for.unsigned_abs()),
                restarted_at_epoch: made.restarted_at_epoch.try_into().ok(),
                enrolled: made.summary.enrolled,
                directory_size: Some(made.summary.directory_size).filter(|&size| size != 0),
                count: made.count,
                handle,
            }
        }
    }

    /// One relay, drawn by weight, so that many relays on one machine count as one.
    pub fn pick(&self) -> Relay {
        self.pick_by(&ffi::entropy())
    }

    /// The same, by random bytes of yours, which must be secret and fresh.
    pub fn pick_by(&self, entropy: &[u8; 32]) -> Relay {
        // SAFETY: the handle lives as long as `self`.
        self.at(unsafe { ffi::driftway_pick(self.handle, entropy) })
    }

    /// There is at least one.
    pub fn relays(&self) -> impl ExactSizeIterator<Item = Relay> {
        (0..self.count).map(|place| self.at(place))
    }

    fn at(&self, place: usize) -> Relay {
        // SAFETY: the row and its strings last until it is freed, and are copied before that.
        unsafe {
            let row = ffi::driftway_relay_at(self.handle, place).as_ref().expect("memory has run out");
            let words = |text| {
                string_of(text).split([' ', ',']).filter(|word| !word.is_empty()).map(String::from).collect::<Vec<_>>()
            };
            let relay = Relay {
                id: string_of(row.id),
                addresses: words(row.addresses).iter().filter_map(|address| address.parse().ok()).collect(),
                country: string_of(row.country),
                claimed_latitude: row.claimed_latitude,
                claimed_longitude: row.claimed_longitude,
                status: string_of(row.status),
                reason: string_of(row.reason),
                possible_countries: words(row.possible_countries),
                verified_since_epoch: row.verified_since_epoch.try_into().ok(),
                margin: row.margin,
                within_km: row.within_km,
                basis: Basis::named(&string_of(row.basis)),
                weight: row.weight,
            };
            ffi::driftway_relay_free(row);
            relay
        }
    }
}

impl Drop for Choice {
    fn drop(&mut self) {
        // SAFETY: it has no other owner.
        unsafe { ffi::driftway_choice_free(self.handle) }
    }
}
