# An empty choice succeeded, and callers took it for no restriction

Status: fixed

- **Found by** a model that used the manual to write a torrc. `fetch --country SG` exited with 0, its script wrote an empty `ExitNodes`, and Tor skipped the line.
- **Fix.** The command exits with 2, and the library returns `DRIFTWAY_TOO_FEW_RELAYS`. Both name the filter that took the last relay. A file, a torrc or a list of ids gets two relays that do not exist, after any failure.
- **Tests.** `faults.choice.an_empty_choice_fails_and_names_its_filter`, `ChoiceTest.ThatIsEmptyFailsAndNamesTheFilterThatTookTheLastRelay` and `CInterface.RefreshesThroughTheCallersTransportAndSelects`.
