# Silent colluders slow every seal

Status: open
Known issue: Nearly every seal takes 3 to 17 s, where it took under 2 | Colluders who offer and never send, with other silent seats, are f | faults.stallers.they_do_not_slow_most_seals

- **Found by** the history check on 921408d8. In `third-wild_clocks` all 15 seals took 3.2 to 13.7 s, so no epoch of 16 s was whole, and the scenario never reached its first fault.
  The other scenarios of that cluster probably fail too. The lists are in after 0.3 s, but most proposals come after 2 s or more.
- **Cause.** Not known. A model ran builds side by side, on a busy machine. 92df7b7e sealed in 1.3 to 1.9 s, and 210ee3b3 in 5.3 to 9.1. The change lies between 99c27706 and 52752217, where only c5a6dc30 touches the protocol.
  That commit also has the lab's colluders withhold short lists and outlines. So it may have uncovered an older weakness.
