//! What the crate adds to the core: downloads, the state's file and the way out. The mirrors are on loopback.

mod cases;

use cases::{NOW, cases, clock, file};
use driftway_audit::{Client, Code, Curl, Error, Filter, Http, Options};
use std::cell::Cell;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{env, fs, thread};

fn value_of(verb: &str) -> String {
    cases()[0].lines().find(|line| line.starts_with(verb)).unwrap().rsplit(' ').next().unwrap().into()
}

fn open(from: &[&str], state: Option<&Path>, http: impl Http) -> Result<Client, Error> {
    NOW.set(value_of("now").parse().unwrap());
    let options = Options { from: Some(from), clock: Some(clock), ..Options::default() };
    Client::open(&file(&value_of("load")), state, http, options)
}

/// `answer` gets the request's first line.
fn mirror(mut answer: impl FnMut(&str, &mut TcpStream) -> io::Result<()> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let request: Vec<_> =
                BufReader::new(&stream).lines().map(Result::unwrap).take_while(|l| !l.is_empty()).collect();
            answer(&request[0], &mut stream).ok();
        }
    });
    url
}

fn honestly(_: &str, stream: &mut TcpStream) -> io::Result<()> {
    stream.write_all(&[&b"HTTP/1.0 200 OK\r\n\r\n"[..], &file(&value_of("serve"))].concat())
}

#[test]
fn a_silent_mirror_is_passed() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = open(&[&silent.local_addr().unwrap().to_string(), &mirror(honestly)], None, Curl::Direct).unwrap();
    client.refresh().unwrap();
    let relay = client.choose(Filter { country: Some("CH"), ..Filter::default() }).unwrap().pick();
    assert_eq!((&*relay.country, &*relay.status, relay.claimed_latitude.round()), ("CH", "verified", 47.0));
    assert!(!relay.addresses.is_empty() && client.plan_refresh().unwrap().as_secs() > 0);
}

#[test]
fn an_endless_answer_is_broken_off_and_a_redirect_is_followed_only_to_https() {
    let endless = mirror(|_, stream| {
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n")?;
        io::copy(&mut io::repeat(0), stream).map(drop)
    });
    let elsewhere = mirror(honestly);
    let moved = mirror(move |_, stream| write!(stream, "HTTP/1.0 302 Found\r\nLocation: {elsewhere}\r\n\r\n"));
    let secured = mirror(|_, stream| write!(stream, "HTTP/1.0 301 -\r\nLocation: https://127.0.0.1:1/A\r\n\r\n"));
    for (url, cause) in [(endless, "longer than"), (moved, "302"), (secured, "cannot get https://127.0.0.1:1/A")] {
        let error = open(&[&url], None, Curl::Direct).unwrap().refresh().unwrap_err();
        assert!(error.code == Code::NoVerdict && error.to_string().contains(cause), "{error}");
    }
}

/// The first sends 55 MiB and then waits, so the second has only the rest of the room.
#[test]
fn quick_mirrors_share_one_budget() {
    static SECONDS_MIB: AtomicUsize = AtomicUsize::new(0);
    static FIRST_HAS_SENT: Barrier = Barrier::new(2);
    static SECOND_HAS_ENDED: Barrier = Barrier::new(2);
    let lie = |url: &str, body: &mut dyn Write| {
        if url.contains("a.invalid/v1/epochs/latest/refresh/") {
            let sent = body.write_all(&vec![0; 55 << 20]);
            FIRST_HAS_SENT.wait();
            SECOND_HAS_ENDED.wait();
            sent?;
        } else if url.contains("/refresh/") {
            FIRST_HAS_SENT.wait();
            while body.write_all(&vec![0; 1 << 20]).is_ok() {
                SECONDS_MIB.fetch_add(1, SeqCst);
            }
            SECOND_HAS_ENDED.wait();
        }
        Err(io::Error::other("no more"))
    };
    assert!(open(&["a.invalid", "b.invalid"], None, lie).unwrap().refresh().is_err());
    assert!((10..20).contains(&SECONDS_MIB.load(SeqCst)), "{SECONDS_MIB:?}");
}

#[test]
fn a_refresh_begins_with_what_another_run_has_saved() {
    let state = &Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("shared-{}", std::process::id()));
    let cut_off = open(&["127.0.0.1:1"], Some(state), Curl::Direct).unwrap();
    open(&[&mirror(honestly)], Some(state), Curl::Direct).unwrap().refresh().unwrap();
    cut_off.refresh().unwrap();
}

#[test]
fn curl_reports_a_busy_mirror() {
    let busy = mirror(|_, stream| write!(stream, "HTTP/1.0 503 Busy\r\nRetry-After: 7\r\n\r\nlater"));
    let mut body = Vec::new();
    let answer = Curl::Direct.get(&busy, &mut body).unwrap();
    assert_eq!((answer.status, answer.retry_after.as_deref(), &body[..]), (503, Some("7"), &b"later"[..]));
}

#[test]
fn a_choice_does_not_wait_for_a_download() {
    let ((asked, is_asked), (release, released)) = (channel(), channel());
    let slow = mirror(move |request, stream| {
        asked.send(()).unwrap();
        released.recv().unwrap();
        honestly(request, stream)
    });
    let client = &open(&[&slow], None, Curl::Direct).unwrap();
    thread::scope(|scope| {
        scope.spawn(move || {
            is_asked.recv().unwrap();
            assert_eq!(client.choose(Filter::default()).unwrap_err().code, Code::NoVerdict);
            release.send(()).unwrap();
        });
        client.refresh().unwrap();
    });
}

#[test]
fn a_verdict_is_used_only_once_it_is_saved() {
    let state = &Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{}/state", std::process::id()));
    let from = &[&*mirror(honestly)];
    let client = open(from, Some(state), Curl::Direct).unwrap();
    fs::create_dir_all(state).unwrap();
    assert_eq!(client.refresh().unwrap_err().code, Code::BadFile);
    assert_eq!(client.choose(Filter::default()).unwrap_err().code, Code::BadFile);
    fs::remove_dir(state).unwrap();
    client.refresh().unwrap();
    open(from, Some(state), Curl::Direct).unwrap().choose(Filter::default()).unwrap();
    fs::write(state, "damaged").unwrap();
    assert_eq!(open(from, Some(state), Curl::Direct).err().unwrap().code, Code::BadFile);
    assert_eq!(open(&[], None, Curl::Direct).err().unwrap().code, Code::BadArgument);
}

#[test]
fn a_choice_does_not_hang_while_another_run_holds_the_state() {
    let state = &Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("held-{}", std::process::id()));
    let lock = fs::File::create(state.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let client = &open(&[&mirror(honestly)], Some(state), Curl::Direct).unwrap();
    thread::scope(|scope| {
        scope.spawn(move || {
            NOW.set(value_of("now").parse().unwrap());
            while client.choose(Filter::default()).map_or_else(|error| error.code != Code::BadFile, |_| true) {
                thread::sleep(Duration::from_millis(10));
            }
            lock.unlock().unwrap();
        });
        client.refresh().unwrap();
    });
    client.choose(Filter::default()).unwrap();
}

#[test]
fn curl_states_the_size_and_ends_once_its_download_is_dropped() {
    struct DroppedOnceStated<'a>(&'a Cell<u64>);
    impl Write for DroppedOnceStated<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            if self.0.get() == 0 { Ok(()) } else { Err(io::Error::other("dropped")) }
        }
    }
    let stalls = mirror(|_, stream| {
        stream.write_all(b"HTTP/1.1 103 Early\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 70\r\n\r\n")?;
        io::copy(stream, &mut io::sink()).map(drop)
    });
    let size = Cell::new(0);
    let error = Curl::Direct
        .get_with_headers(&stalls, &mut DroppedOnceStated(&size), &|_, bytes| size.set(bytes.parse().unwrap()));
    assert_eq!((size.get(), error.unwrap_err().to_string()), (70, "dropped".into()));
}

/// As a Tor with SafeSocks.
#[test]
fn a_socks_proxy_that_refuses_an_address_gets_it_as_a_name() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = format!("socks5h://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let refusal: [&[u8]; 2] = [b"\x05\0", b"\x05\x02\0\x01\0\0\0\0\0\0"];
        for (stream, replies) in listener.incoming().zip([refusal, [b"\0\x5a\0\0\0\0\0\0", b"HTTP/1.0 204 -\r\n\r\n"]])
        {
            let mut stream = stream.unwrap();
            for reply in replies {
                assert!(io::Read::read(&mut stream, &mut [0; 4096]).unwrap() > 0);
                stream.write_all(reply).unwrap();
            }
        }
    });
    assert_eq!(Curl::Through(proxy).get("http://127.0.0.1:1/", &mut io::sink()).unwrap().status, 204);
}

#[test]
fn a_socks_proxy_that_refuses_an_ipv6_address_gets_it_as_a_name_and_the_server_sees_no_difference() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = format!("socks5h://{}", listener.local_addr().unwrap());
    let heard = thread::spawn(move || {
        let refusal: &[&[u8]] = &[b"\x05\0", b"\x05\x02\0\x01\0\0\0\0\0\0"];
        let success: &[&[u8]] = &[b"\x05\0", b"\x05\0\0\x01\0\0\0\0\0\0", b"HTTP/1.0 204 -\r\n\r\n"];
        let mut heard = String::new();
        for replies in [refusal, success] {
            let (mut stream, mut asked) = (listener.accept().unwrap().0, [0; 4096]);
            for reply in replies {
                let size = io::Read::read(&mut stream, &mut asked).unwrap();
                heard += &String::from_utf8_lossy(&asked[..size]);
                stream.write_all(reply).unwrap();
            }
        }
        heard
    });
    assert_eq!(Curl::Through(proxy).get("http://[::1]:1/v1", &mut io::sink()).unwrap().status, 204);
    assert!(heard.join().unwrap().contains("\x03\x03::1\0\x01GET /v1 HTTP/1.1\r\nHost: [::1]:1\r\n"));
}

#[test]
fn a_named_proxy_gets_even_the_requests_for_loopback() {
    let target = mirror(|_, _| Ok(()));
    let expected = format!("GET {target}/v1/");
    let proxy =
        mirror(move |request, stream| if request.starts_with(&expected) { honestly("", stream) } else { Ok(()) });
    open(&[&target], None, Curl::Through(proxy)).unwrap().refresh().unwrap();
    for proxy in ["", "socks5://127.0.0.1:1"] {
        assert!(Curl::Through(proxy.into()).get(&mirror(honestly), &mut io::sink()).is_err());
    }
}

/// It runs itself again, with a proxy variable, and with no curl to be found. So nothing can be sent.
#[test]
fn nothing_goes_around_a_proxy_variable_or_to_an_onion() {
    if env::var_os("Socks_Proxy").is_none() {
        let mut again = Command::new(env::current_exe().unwrap());
        again.arg("nothing_goes_around").env_clear().env("Socks_Proxy", "127.0.0.1:1").env("PATH", "/nonexistent");
        return assert!(again.status().unwrap().success());
    }
    for (url, cause) in [
        ("http://mirror.invalid/v1", "Socks_Proxy"),
        ("http://127.0.0.1@mirror.invalid:80/", "Socks_Proxy"),
        ("http://mirror.ONION.:80/", "needs Tor"),
        ("http://[::1]:1/", "curl cannot be run"),
    ] {
        let error = Curl::Direct.get(url, &mut io::sink()).unwrap_err();
        assert!(error.to_string().contains(cause), "{url}: {error}");
    }
}
