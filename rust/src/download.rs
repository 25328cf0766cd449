//! Downloads that run side by side, each on a thread.

use std::collections::HashMap;
use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

/// After so many more bytes a download waits until the core has seen them, since all share one budget.
const BETWEEN_LOOKS_BYTES: usize = 1 << 20;

/// What a server said, beside the body.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// The HTTP status.
    pub status: u16,
    /// The header `Retry-After`.
    pub retry_after: Option<String>,
}

/// Makes the client's requests, which has no other way out. A closure with the signature of `get` will do.
pub trait Http: Send + Sync + 'static {
    /// Writes the body to `body` as it comes, whatever the status, and gives up if that fails. It must follow no
    /// redirect and send no cookie.
    ///
    /// Each call has a thread of its own. A refresh does not wait for one that hangs, but only you can end it:
    /// `body.flush()` fails once the download is no longer wanted. Undo no content coding, or at most one gzip, since a
    /// few stacked ones can take an hour.
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer>;

    /// The same, and it gives `header` each header's name and value as they come. By those the client spares a slow
    /// line, and follows the redirects that are safe.
    fn get_with_headers(&self, url: &str, body: &mut dyn Write, _header: &dyn Fn(&str, &str)) -> io::Result<Answer> {
        self.get(url, body)
    }

    /// Fails if `get` would refuse to send this. A client does not open with such a URL among its sources.
    fn may_get(&self, _url: &str) -> io::Result<()> {
        Ok(())
    }
}

impl<Get: Fn(&str, &mut dyn Write) -> io::Result<Answer> + Send + Sync + 'static> Http for Get {
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer> {
        self(url, body)
    }
}

#[derive(Default)]
pub struct Received {
    pub bytes: Vec<u8>,
    pub location: Option<String>,
    stated_bytes: Option<i64>,
}

#[derive(Clone)]
struct Body {
    received: Weak<Mutex<Received>>,
    most_bytes: usize,
    events: Sender<Event>,
}

impl Body {
    fn received(&self) -> io::Result<Arc<Mutex<Received>>> {
        self.received.upgrade().ok_or_else(|| io::Error::other("the download was dropped"))
    }
}

impl Write for Body {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        let size = self.received()?.lock().unwrap().bytes.len();
        if size + more.len() > self.most_bytes {
            return Err(io::Error::other(format!("its answer is longer than {} bytes", self.most_bytes)));
        }
        let taken = more.len().min(BETWEEN_LOOKS_BYTES - size % BETWEEN_LOOKS_BYTES);
        self.received()?.lock().unwrap().bytes.extend_from_slice(&more[..taken]);
        if taken != 0 && (size + taken).is_multiple_of(BETWEEN_LOOKS_BYTES) {
            let (pause, end_of_pause) = channel();
            self.events.send(Event::Grown(pause)).ok();
            end_of_pause.recv().ok();
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.received().map(drop)
    }
}

enum Event {
    Ended(u32, io::Result<Answer>),
    /// A download pauses until this is dropped.
    Grown(Sender<()>),
}

pub struct Downloads {
    http: Arc<dyn Http>,
    bodies: HashMap<u32, Arc<Mutex<Received>>>,
    events: (Sender<Event>, Receiver<Event>),
    pause: Option<Sender<()>>,
}

impl Downloads {
    pub fn new(http: Arc<dyn Http>) -> Self {
        Self { http, bodies: HashMap::new(), events: channel(), pause: None }
    }

    pub fn start(&mut self, number: u32, url: String, most_bytes: usize) {
        let received = Arc::downgrade(self.bodies.entry(number).or_default());
        let (http, body) = (self.http.clone(), Body { received, most_bytes, events: self.events.0.clone() });
        let run = move || {
            let header = |name: &str, value: &str| {
                let Ok(received) = body.received() else { return };
                match &*name.to_lowercase() {
                    "content-length" => received.lock().unwrap().stated_bytes = value.parse().ok(),
                    "location" => received.lock().unwrap().location = Some(value.into()),
                    _ => {}
                }
            };
            let answer = catch_unwind(AssertUnwindSafe(|| http.get_with_headers(&url, &mut body.clone(), &header)));
            let answer = answer.unwrap_or_else(|_| Err(io::Error::other("the download panicked")));
            body.events.send(Event::Ended(number, answer)).ok();
        };
        if let Err(error) = thread::Builder::new().spawn(run) {
            self.events.0.send(Event::Ended(number, Err(error))).ok();
        }
    }

    pub fn abandon(&mut self, number: u32) {
        self.bodies.remove(&number);
    }

    /// The bytes so far of each that runs, and its stated size or -1.
    pub fn progress(&self) -> impl Iterator<Item = (u32, usize, i64)> {
        self.bodies.iter().map(|(&number, body)| {
            let received = body.lock().unwrap();
            (number, received.bytes.len(), received.stated_bytes.unwrap_or(-1))
        })
    }

    /// The next to end within that time, with its body. If it had no whole answer, that has status 0 and the cause.
    /// It returns early, with none, if one has grown much.
    pub fn wait(&mut self, time: Duration) -> Option<(u32, Answer, Received)> {
        self.pause = None;
        let (number, answer) = match self.events.1.recv_timeout(time).ok()? {
            Event::Ended(number, answer) => (number, answer),
            Event::Grown(pause) => {
                self.pause = Some(pause);
                return None;
            }
        };
        let body = std::mem::take(&mut *self.bodies.remove(&number)?.lock().unwrap());
        Some(match answer {
            Ok(answer) => (number, answer, body),
            Err(error) => {
                (number, Answer::default(), Received { bytes: error.to_string().into_bytes(), ..Received::default() })
            }
        })
    }
}
