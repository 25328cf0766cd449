use crate::core::Core;
use crate::{Answer, Http};
use std::ffi::{c_int, c_ulong};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::thread;
use std::time::Duration;

const LARGEST_HEADERS_BYTES: u64 = 64 << 10;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

unsafe extern "C" {
    fn prctl(option: c_int, ...) -> c_int;
}

/// Downloads by running the program `curl`, 7.84 or later, for a caller that has no HTTP client.
///
/// It goes just the way that you name. It reads neither curl's settings nor the proxy variables, except to refuse to
/// go around them.
#[derive(Clone)]
pub enum Curl {
    /// Without a proxy. It sends nothing to an onion, nor beyond loopback while a variable such as `https_proxy` is
    /// set, unless `no_proxy` is `*`.
    Direct,
    /// Everything through this proxy, such as `socks5h://127.0.0.1:9050`, which also resolves the names.
    Through(String),
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))
}

/// What curl prints, which ends when the download is no longer wanted, though curl is silent.
struct Output<'a> {
    pieces: Receiver<Vec<u8>>,
    piece: io::Cursor<Vec<u8>>,
    body: &'a mut dyn Write,
}

impl<'a> Output<'a> {
    fn of(mut printed: ChildStdout, body: &'a mut dyn Write) -> io::Result<Self> {
        let (sender, pieces) = sync_channel(1);
        thread::Builder::new().spawn(move || {
            let mut buffer = [0; 1 << 16];
            while printed.read(&mut buffer).is_ok_and(|size| size > 0 && sender.send(buffer[..size].to_vec()).is_ok()) {
            }
        })?;
        Ok(Self { pieces, piece: io::Cursor::default(), body })
    }
}

impl Read for Output<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.fill_buf()?.is_empty() {
            self.body.flush()?;
            match self.pieces.recv_timeout(BETWEEN_LOOKS) {
                Ok(piece) => self.piece = io::Cursor::new(piece),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.piece.read(buffer)
    }
}

/// Reads up to the body, or to the end if there was no answer, whose status is then 0.
fn read_head(output: impl BufRead, header: &dyn Fn(&str, &str)) -> io::Result<Answer> {
    let mut answer = Answer::default();
    let mut head = output.take(LARGEST_HEADERS_BYTES);
    for line in head.by_ref().split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        let (name, value) = line.split_once([':', ' ']).map_or((line.trim(), ""), |(name, value)| (name, value.trim()));
        match &*name.to_lowercase() {
            "" if answer.status >= 200 => return Ok(answer),
            "" => answer = Answer::default(),
            _ if answer.status == 0 => answer.status = value.get(..3).and_then(|code| code.parse().ok()).unwrap_or(0),
            "retry-after" => answer.retry_after = Some(value.into()),
            // Some releases of curl undo these unasked, and check no timeout meanwhile.
            "content-encoding" | "transfer-encoding"
                if !["", "identity", "chunked"].contains(&&*value.to_lowercase()) =>
            {
                return Err(io::Error::other("it comes in a coding that was not asked for"));
            }
            _ => header(name, value),
        }
    }
    if head.limit() == 0 { Err(io::Error::other("its headers are too long")) } else { Ok(Answer::default()) }
}

/// The lines of curl's configuration for one request.
fn request(url: &str, proxy: &str) -> String {
    format!("url = {}\nproxy = {}\n", quoted(url), quoted(proxy))
}

/// curl sends an IPv6 address to SOCKS5 as a name if the URL has a name, and is only connected to that address. This
/// is not for https, whose certificate would have to be that name's.
fn request_by_name(url: &str, proxy: &str) -> Option<String> {
    const STAND_IN: &str = "ipv6.invalid";
    let (authority, path) = url.strip_prefix("http://")?.split_once('/')?;
    let (user, host_and_port) = authority.split_at(authority.find('[')?);
    let (host, port) = host_and_port.split_at(host_and_port.find(']')? + 1);
    Some(format!(
        "{}connect-to = {}\nheader = {}\n",
        request(&format!("http://{user}{STAND_IN}{port}/{path}"), proxy),
        quoted(&format!("{STAND_IN}::{host}:")),
        quoted(&format!("Host: {host}{}", if port == ":80" { "" } else { port })),
    ))
}

fn start(request: &str) -> io::Result<Child> {
    const PR_SET_PDEATHSIG: c_int = 1;
    const SIGKILL: c_ulong = 9;
    let mut command = Command::new("curl");
    command
        .args(["--disable", "--silent", "--globoff", "--proto", "=http,https", "--no-buffer", "--dump-header", "-"])
        .args(["--suppress-connect-headers", "--user-agent", "", "--noproxy", "", "--config", "-"])
        .args(["--connect-timeout", "60", "--speed-time", "60", "--max-time", "900"])
        .args(["--write-out", "%{stderr}%{errormsg}"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    // SAFETY: it is one system call, by which curl ends with this thread, and so with the program.
    unsafe {
        command
            .pre_exec(|| if prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 { Ok(()) } else { Err(io::Error::last_os_error()) });
    }
    let mut curl = command.spawn().map_err(|error| io::Error::other(format!("curl cannot be run: {error}")))?;
    // Not as arguments, which other users can read. It may hold a password. If curl has ended, it says why.
    curl.stdin.take().unwrap().write_all(request.as_bytes()).ok();
    Ok(curl)
}

fn run(request: &str, body: &mut dyn Write, header: &dyn Fn(&str, &str)) -> io::Result<Answer> {
    let mut curl = start(request)?;
    let copied = Output::of(curl.stdout.take().unwrap(), body).and_then(|output| {
        let mut output = BufReader::new(output);
        let answer = read_head(&mut output, header)?;
        loop {
            let piece = output.fill_buf()?.to_vec();
            if piece.is_empty() {
                return Ok(answer);
            }
            output.consume(piece.len());
            output.get_mut().body.write_all(&piece)?;
        }
    });
    if copied.is_err() {
        curl.kill()?;
    }
    let ended = curl.wait_with_output()?;
    let answer = copied?;
    if ended.status.success() {
        Ok(answer)
    } else {
        Err(io::Error::other(String::from_utf8_lossy(&ended.stderr).trim()))
    }
}

impl Http for Curl {
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer> {
        self.get_with_headers(url, body, &|_, _| ())
    }

    fn may_get(&self, url: &str) -> io::Result<()> {
        if matches!(self, Self::Direct) { Core::new().check_direct(url) } else { Ok(()) }
    }

    fn get_with_headers(&self, url: &str, body: &mut dyn Write, header: &dyn Fn(&str, &str)) -> io::Result<Answer> {
        let Self::Through(proxy) = self else {
            return self.may_get(url).and_then(|()| run(&request(url, ""), body, header));
        };
        // With any other scheme, curl would ask the DNS itself. With an empty address, it would use no proxy.
        let Some((scheme @ ("socks5h" | "socks4a" | "http" | "https"), address)) = proxy.split_once("://") else {
            return Err(io::Error::other("the proxy must start with socks5h://, socks4a://, http:// or https://"));
        };
        run(&request(url, proxy), body, header).or_else(|error| {
            // Reply 2 is "not allowed". Tor's SafeSocks says that of an address, but takes it as a name.
            let words = error.to_string();
            if scheme != "socks5h" || !words.contains("SOCKS5") || !words.ends_with("(2)") {
                return Err(error);
            }
            let by_name = request_by_name(url, proxy).unwrap_or_else(|| request(url, &format!("socks4a://{address}")));
            run(&by_name, body, header).or(Err(error))
        })
    }
}
