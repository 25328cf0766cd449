use crate::{Answer, Http};
use std::io::{self, Write};
use std::process::{Command, Stdio};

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

fn check_may_go_direct(url: &str) -> io::Result<()> {
    let authority = url.split(['/', '?', '#']).nth(2).unwrap_or_default().rsplit('@').next().unwrap_or_default();
    let host = authority.rsplit_once(':').filter(|_| !authority.ends_with(']')).map_or(authority, |(host, _)| host);
    let host = host.trim_matches(['[', ']', '.']).to_lowercase();
    if host.ends_with(".onion") {
        return Err(io::Error::other(format!("{host} needs Tor as the proxy, so nothing was sent")));
    }
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: std::net::IpAddr| address.is_loopback());
    if is_loopback || std::env::var("no_proxy").or_else(|_| std::env::var("NO_PROXY")).is_ok_and(|hosts| hosts == "*") {
        return Ok(());
    }
    let schemes = ["http", "https", "all", "socks", "socks4", "socks5", "ftp"];
    for (name, value) in std::env::vars_os() {
        let name = name.to_string_lossy();
        if !value.is_empty() && schemes.iter().any(|scheme| name.eq_ignore_ascii_case(&format!("{scheme}_proxy"))) {
            return Err(io::Error::other(format!(
                "it would go around the proxy that {name} names, so nothing was sent"
            )));
        }
    }
    Ok(())
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))
}

impl Http for Curl {
    fn get(&self, url: &str, body: &mut dyn Write) -> io::Result<Answer> {
        let proxy = match self {
            Self::Direct => check_may_go_direct(url).map(|()| "")?,
            // With any other scheme, curl would ask the DNS itself. With an empty address, it would use no proxy.
            Self::Through(proxy) => match proxy.split_once("://") {
                Some(("socks5h" | "socks4a" | "http" | "https", _)) => proxy,
                _ => {
                    return Err(io::Error::other(
                        "the proxy must start with socks5h://, socks4a://, http:// or https://",
                    ));
                }
            },
        };
        let mut curl = Command::new("curl")
            .args(["--disable", "--silent", "--globoff", "--proto", "=http,https", "--no-buffer", "--compressed"])
            .args(["--user-agent", "", "--noproxy", "", "--config", "-"])
            .args(["--connect-timeout", "60", "--speed-time", "60", "--max-time", "900"])
            .args(["--write-out", "%{stderr}%{response_code}\n%{errormsg}\n%header{retry-after}"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .map_err(|error| io::Error::other(format!("curl cannot be run: {error}")))?;
        // Not as arguments, which other users can read. Either may hold a password.
        let settings = format!("url = {}\nproxy = {}\n", quoted(url), quoted(proxy));
        let asked = curl.stdin.take().unwrap().write_all(settings.as_bytes());
        let copied = asked.and_then(|()| io::copy(&mut curl.stdout.take().unwrap(), body));
        if copied.is_err() {
            curl.kill()?;
        }
        let ended = curl.wait_with_output()?;
        copied?;
        let words = String::from_utf8_lossy(&ended.stderr);
        match words.splitn(3, '\n').collect::<Vec<_>>()[..] {
            [status, _, retry_after] if ended.status.success() => Ok(Answer {
                status: status.parse().map_err(io::Error::other)?,
                retry_after: Some(retry_after.into()).filter(|_| !retry_after.is_empty()),
            }),
            [_, cause, _] => Err(io::Error::other(cause)),
            _ => Err(io::Error::other(format!("curl failed: {words}"))),
        }
    }
}
