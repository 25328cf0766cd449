# Some odd CSV rows are read as they are written

Status: limit

- **Known from** the project's own records ([csv.md](../csv.md)). A row behind `#` is a relay, with a notice. `a,b,12,5` under four columns is 12 ms and a note. Ids in two Unicode forms are two ids, with a notice that says so.
- Each is also a valid file that means what is read, so no reader can tell them apart.
