//! The cases that every language's client must pass alike, through the crate's own interface.

mod cases;

use cases::{NOW, cases, clock, file};
use driftway_audit::{Answer, Basis, Choice, Client, Error, Filter, Options, Relay};
use std::collections::{HashMap, VecDeque};
use std::io::Write;
use std::path::Path;

fn filter_of<'a>(settings: &[&'a str]) -> Filter<'a> {
    let mut filter = Filter::default();
    for setting in settings {
        match setting.split_once('=').unwrap() {
            ("country", list) => filter.country = Some(list),
            ("not_in", list) => filter.not_in = Some(list),
            ("least_basis", name) => filter.least_basis = Basis::named(name),
            ("least_margin", number) => filter.least_margin = number.parse().ok(),
            ("least_count", number) => filter.least_count = number.parse().ok(),
            ("any_evidence", "1") => filter.any_evidence = true,
            ("all", "1") => filter.all = true,
            _ => panic!("{setting}"),
        }
    }
    filter
}

fn code_of<Value>(result: &Result<Value, Error>) -> String {
    result.as_ref().map_or_else(|error| error.code as i32, |_| 0).to_string()
}

fn run(case: &str) {
    let name = case.lines().next().unwrap();
    let state = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    std::fs::remove_file(&state).ok();
    let mut options = Options { from: Some(&["mirror"]), clock: Some(clock), ..Options::default() };
    let (mut checkpoint, mut served) = (Vec::new(), HashMap::<String, Vec<u8>>::new());
    let (mut client, mut choice, mut relays) = (None, None::<Choice>, VecDeque::<Relay>::new());
    for line in case.lines().skip(1).filter(|line| !line.is_empty()) {
        println!("{name}: {line}");
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["load", name] => checkpoint = file(name),
            ["resume", name] => std::fs::write(&state, file(name)).unwrap(),
            ["now", seconds] => NOW.set(seconds.parse().unwrap()),
            ["set", setting] => {
                options.allow_expired_hours = setting.strip_prefix("allow_expired=").unwrap().parse().ok()
            }
            ["serve", path, name] => drop(served.insert(path.into(), file(name))),
            ["refresh", code] => {
                let served = served.clone();
                let get = move |url: &str, body: &mut dyn Write| {
                    let found = served.get(&format!("/{}", url.splitn(4, '/').last().unwrap()));
                    body.write_all(found.map_or(&[], |bytes| bytes))?;
                    Ok(Answer { status: if found.is_some() { 200 } else { 404 }, retry_after: None })
                };
                let opened = client.insert(Client::open(&checkpoint, Some(&state), get, options).unwrap());
                assert_eq!(code_of(&opened.refresh()), code);
            }
            ["choose", code, ref settings @ ..] => {
                let chosen = client.as_ref().unwrap().choose(filter_of(settings));
                assert_eq!(code_of(&chosen), code);
                choice = chosen.ok();
                relays = choice.iter().flat_map(Choice::relays).collect();
            }
            ["relay", id, weight] => {
                let relay = relays.pop_front().unwrap();
                assert_eq!([relay.id, format!("{:.6}", relay.weight)], [id, weight]);
            }
            ["pick", hex, id] => {
                assert_eq!(relays, []);
                let entropy = std::array::from_fn(|place| u8::from_str_radix(&hex[2 * place..][..2], 16).unwrap());
                assert_eq!(choice.as_ref().unwrap().pick_by(&entropy).id, id);
            }
            ["expired_for", seconds] => assert_eq!(choice.as_ref().unwrap().expired_for.as_secs().to_string(), seconds),
            ["restarted_at_epoch", epoch] => {
                assert_eq!(choice.as_ref().unwrap().restarted_at_epoch, epoch.parse().ok())
            }
            _ => panic!("an unknown line"),
        }
    }
}

#[test]
fn every_case_holds() {
    assert!(cases().len() > 20);
    cases().iter().for_each(|case| run(case));
}
