//! Downloads that run side by side, each on a thread.

use std::collections::HashMap;
use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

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
    /// Each call has a thread of its own. A refresh does not wait for one that hangs, but only your timeout ends it.
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer>;
}

impl<Get: Fn(&str, &mut dyn Write) -> io::Result<Answer> + Send + Sync + 'static> Http for Get {
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer> {
        self(url, body)
    }
}

struct Body {
    bytes: Weak<Mutex<Vec<u8>>>,
    most_bytes: usize,
}

impl Write for Body {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        let bytes = self.bytes.upgrade().ok_or_else(|| io::Error::other("the download was dropped"))?;
        let mut bytes = bytes.lock().unwrap();
        if bytes.len() + more.len() > self.most_bytes {
            return Err(io::Error::other(format!("its answer is longer than {} bytes", self.most_bytes)));
        }
        bytes.write(more)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

type Ending = (u32, io::Result<Answer>);

pub struct Downloads {
    http: Arc<dyn Http>,
    bodies: HashMap<u32, Arc<Mutex<Vec<u8>>>>,
    endings: (Sender<Ending>, Receiver<Ending>),
}

impl Downloads {
    pub fn new(http: Arc<dyn Http>) -> Self {
        Self { http, bodies: HashMap::new(), endings: channel() }
    }

    pub fn start(&mut self, number: u32, url: String, most_bytes: usize) {
        let mut body = Body { bytes: Arc::downgrade(self.bodies.entry(number).or_default()), most_bytes };
        let (http, ended) = (self.http.clone(), self.endings.0.clone());
        let run = move || {
            let answer = catch_unwind(AssertUnwindSafe(|| http.get(&url, &mut body)));
            ended.send((number, answer.unwrap_or_else(|_| Err(io::Error::other("the download panicked"))))).ok();
        };
        if let Err(error) = thread::Builder::new().spawn(run) {
            self.endings.0.send((number, Err(error))).ok();
        }
    }

    pub fn abandon(&mut self, number: u32) {
        self.bodies.remove(&number);
    }

    /// The bytes so far of each that runs.
    pub fn progress(&self) -> impl Iterator<Item = (u32, usize)> {
        self.bodies.iter().map(|(&number, body)| (number, body.lock().unwrap().len()))
    }

    /// The next to end within that time, with its body. If it had no whole answer, that has status 0 and the cause.
    pub fn wait(&mut self, time: Duration) -> Option<(u32, Answer, Vec<u8>)> {
        let (number, answer) = self.endings.1.recv_timeout(time).ok()?;
        let body = std::mem::take(&mut *self.bodies.remove(&number)?.lock().unwrap());
        Some(match answer {
            Ok(answer) => (number, answer, body),
            Err(error) => (number, Answer::default(), error.to_string().into_bytes()),
        })
    }
}
