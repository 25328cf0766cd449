# A few lost reports keep a town refused after its rift has ended

Status: open

- **It came with** [the mend for a dissenter's lost report](a-lost-report-joins-a-dissenter-to-liars.md). A model found it, with no attacker.
- **How it shows.** After a rift of one hour, two relays that answered but filed no report kept the rest of Reykjavik refused, on five seeds of five. In Montreal that lasted 23 epochs on one seed of three.
- **Cause.** Both parties accused each other, and the word of an accuser without a report stands for a day.
- **Why the mend stays.** Without it, one lost report verified refused liars.
- **Test.** `Rift.OfOneHourIsNotProlongedByLostReports` is expected to fail.
