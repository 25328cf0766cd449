# Reading CSV

**Problem.** Rosters, directories and round trips come from spreadsheets, and a silently misread coordinate rejects an
honest relay. There is one reader for the whole product, on one of Debian's two CSV libraries.

| | libcsv (chosen) | libfccp |
|---|---|---|
| 678,000 round trips, one busy core | 122 ms, with our checks | 44 ms, bare |
| Separator | Chosen at run time | A template argument |
| A line break inside quotes | Read | "Escaped string was not closed" |
| Number of columns | Any | A template argument |

A note with a line break in an extra column is an ordinary thing to find in a spreadsheet, so the slower one won. It is
fed one line at a time, which is how a message can name the line.

Reading was then 30% of `judge`, so lines without a quotation mark are now split in place, and a property test holds that
to libcsv. `schedule` and `judge` together went from 0.70 to 0.59 s in alternating runs. What is left of reading is mostly
looking up ids.

**Decisions on what is ambiguous.**

- The separator is not guessed from counts. It is whichever one makes some row name all the required columns, which also
  finds the header below a title.
- `1.234` in a file with semicolons may be a thousand. It is read as a decimal unless the file also uses a decimal comma,
  or its column also has whole numbers and no number in the file (`0.25`, `12.5`) shows what the point means. Then the
  file is refused. A row longer than its header is refused, since that is what unquoted decimal commas look like.
- A point outside its country is a notice and a rejected relay, not an error, because one bad claim must not stop an
  epoch. An unknown code or impossible degrees is an error, because no such claim can be signed.
- Output guards formulas with an apostrophe. That would break `schedule`, measure, `judge` for an id such as `=x`, so the
  reader undoes it. A property test checks that any text comes back as it was.
- Ids are compared as bytes. An id saved in two Unicode normal forms is two ids, and the notice about unknown ids shows it.

We rewrote a roster, round trips, a model, founders, a directory, a history and a node's TOML in 342 ways that people and
spreadsheets save them. None was misread silently and none crashed. Two gave another result with a notice: ids with
respelled accents. A typeset minus was refused with a message that showed nothing wrong, so it is now read.

## Every reader, tried again

Each sample was rewritten in one way at a time (line ends, separators, quoting, titles, spellings of numbers and dates, other
scripts), and the command's output compared with the clean file's. Those rewrites found one silent misreading, in the lab's
addresses. The others came from reading the code and asking what it passes over, so the claim above was too kind.

| Reader | Rewrites | Silent misreadings | Refusals that hid the cause |
|---|---|---|---|
| All CSV | below | Rows above the header were dropped as a title: a roster with its header on line 20 lost 19 of 48 relays. A pasted no-break space made another id. `1.100` among whole numbers, with semicolons, was 1.1. | Joined files with a byte-order mark each. A missing column did not show the header that was found. |
| Roster, hosts | 64 each | A row behind `#` became a relay. It still does, with a notice. | |
| Round trips, model | 61, 45 | | |
| Directory | 45 | | `genesis` did not say which key and address it wanted. |
| Requests, history, `init --relays` | 45, 103, 59 | | |
| `node.toml` | 28 | `data = "~/x"` meant a folder named `~`. | Curly or missing quotes, a typeset minus, and a node's setting added at the end, under a `[[relay]]`. |
| Key | 10 | | A byte-order mark, which is now read, and UTF-16. |
| Genesis, checkpoint and client state, export | 8 written out for each of the three readers | | An empty, compressed or HTML file was said to end too early, or to be of another network. |
| Lab: addresses | 11 | With CR line ends only the first was read. A second on one line was dropped. | A byte-order mark. |
| Lab: plan | 31 | `-1` or `2.5` for a count was converted, and an unknown key passed over. | A value of the wrong type, without its key. |
| Lab: hosts, round trips | 64, 61 | Rows with an unknown id were dropped without the notice. | |
| Lab: `verloc`'s round trips | 61 | Times in another unit were judged. | |

All are mended. The study's state was not rewritten: it has a checksum, and names the file when that fails.

**Left as it is.**

- A title that fills every required column is now refused as data. Nothing tells the two apart, and a lost directory row
  evicts a relay.
- `a,b,12,5` under `from,to,rtt_ms,note` is 12 ms with a note. That is valid CSV.
- No encoding is guessed. UTF-16 is refused by name, and ids in a legacy encoding are compared as bytes.
- Day-first and month-first dates, units in cells and totals rows are refused with the line and the value or column.
- A TOML error does not quote its line, since the file may be a key that was named by mistake.
