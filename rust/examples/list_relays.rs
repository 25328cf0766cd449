//! Usage: list_relays CHECKPOINT COUNTRY URL...
//!
//! Prints the ids of a country's relays, and keeps its state in CHECKPOINT.state.

use driftway_audit::{Client, Curl, Filter, Options};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().collect();
    let [_, checkpoint, country, urls @ ..] = &words[..] else {
        return Err("it takes CHECKPOINT COUNTRY URL...".into());
    };
    let urls: Vec<&str> = urls.iter().map(String::as_str).collect();
    let (state, options) = (format!("{checkpoint}.state"), Options { from: Some(&urls), ..Options::default() });
    let client = Client::open(&std::fs::read(checkpoint)?, Some(state.as_ref()), Curl::Direct, options)?;
    client.refresh()?;
    for relay in client.choose(Filter { country: Some(country), ..Filter::default() })?.relays() {
        println!("{}", relay.id);
    }
    Ok(())
}
