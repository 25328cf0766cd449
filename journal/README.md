# The journal

Each page records one design decision: the problem, every option that was tried with its numbers, and what failed. A folder of the same name has the code of the options that lost.
A page's figures are those of its day. [The manual](../README.md#manual) has the current ones.

[bugs/](bugs/) has a file for each bug, with its status. [The known issues](../README.md#known-issues) list the open ones, and [leads.md](leads.md) what is only suspected. [Some leads were harmless](leads-that-were-harmless.md).

## Decisions that stand

### The rule

- [rule-6-rifts](rule-6-rifts.md): What keeps a town's locals from being diluted by many keys.
- [rule-6](rule-6.md): The witnesses whom no number of keys outvotes, each mend's gain and cost, and what comes next.
- [version-6](version-6.md): Freeze version 5 as a copy, and why a network on version 4 passes through it.
- [rule-5](rule-5.md): A proof by timing admits, and a fitted network may only refuse.
- [rule-5-refit](rule-5-refit.md): Disputes, outages and hamlets move into the proof, and the network is fitted behind it.
- [rule-5-doubt](rule-5-doubt.md): Doubt only a party that shows no machine nearby, and what two new fits gave.
- [rule-5-two-fits](rule-5-two-fits.md): Judge by two networks, tighten one without letting it trust anybody new, and take no relay's own word.
- [rule-5-worlds](rule-5-worlds.md): Train version 5 on a second, far wider generator, and what the first fits learned from its gaps.
- [faster-judging](faster-judging.md): What each change to the judging gains, and what is left.
- [rule-5-scenarios](rule-5-scenarios.md): Version 4's closed attacks and open bugs, played against version 5.
- [rule-5-attacked](rule-5-attacked.md): Attacks by one who had read its code and weights, and what still gets in.
- [rule-5-attacked-again](rule-5-attacked-again.md): Stepping stones, liars with several hosts, and honest worlds from another generator.
- [rule-5-steered](rule-5-steered.md): Liars who replay the rule to tune their delays, claims and hosts, against three rules.
- [rule-4](rule-4.md): Keep slander, faults and a few bad pairs from deciding for a town.
- [rule-4-accuracy](rule-4-accuracy.md): How version 4 fared, by family, and in pairs of worlds that look alike.
- [rule-4-founders](rule-4-founders.md): Refuse more lying founders, and what each way of doing so costs.
- [rule-4-founders-again](rule-4-founders-again.md): Verify more honest founders, and hear escorted liars apart from the honest.
- [rule-3](rule-3.md): Judge each pair against its own past.
- [rule-3-mended](rule-3-mended.md): What the draft of that rule got wrong, and what shipped.
- [rule-3-last-mends](rule-3-last-mends.md): The mends before the release, what each gains, and what is left.
- [rule-3-attacked](rule-3-attacked.md): The mends after the first attacks on it, and what each gains.
- [proven-tier](proven-tier.md): Which claims can be proven whatever 15% do, and why half cannot.
- [switch](switch.md): What standing carries over when a network changes rules.
- [schedule](schedule.md): Draw partners from rings around the claim.
- [latency-model](latency-model.md): Three percentiles at each distance, and no formula.
- [position-estimate](position-estimate.md): Estimate a position and countries without the claim.
- [geometry](geometry.md): Distances in integers, so that all nodes get the same bytes.
- [zone-map](zone-map.md): Borders and towns, built into the program.
- [rule-failures](rule-failures.md): An epoch in which the rule throws is incomplete, and stops no node.

### The log

- [operators-word](operators-word.md): An operator's word on destroyed disks ends the stall that they caused.
- [lapsing-places](lapsing-places.md): Follow a slow decline, and no outage.
- [restart-in-practice](restart-in-practice.md): How endorsers find each other, and how everybody follows afterwards.
- [consensus](consensus.md): Simplex for one decision, and a seal after it.
- [tickets](tickets.md): The log names the one store that may vote for a key.
- [restart](restart.md): Replace a stalled committee inside the same log, and where its design was wrong.
- [restart-command](restart-command.md): How people start a restart, and how long it takes on real nodes.
- [beacon](beacon.md): Secret sharing, summed before it is opened.
- [committee-size](committee-size.md): Why 256 seats, and the odds that they fail.
- [limits](limits.md): The limits of nodes and clients that we accept, and why.
- [overlay](overlay.md): Reports spread over eight neighbours, who announce and ask.
- [block-transfer](block-transfer.md): A leader sends an outline, and members fetch what differs.
- [forecast](forecast.md): Judge before the close.
- [wait](wait.md): The floor of the wait for a verdict, and each step towards it.
- [small-lists](small-lists.md): Lists that do not grow with the roster's changes, by a catalogue of the directory.
- [collectors](collectors.md): Tell fewer members of each step, and use collectors only behind a judging, since they slow a calm close.
- [judging-again](judging-again.md): What a late report leaves unchanged, what each change to the judging gains, and its floors.
- [serving-on-the-seal](serving-on-the-seal.md): Nodes push the hourly file, serve it at once, and judge afterwards.
- [cost-of-the-mends](cost-of-the-mends.md): What the fixes of 0.4.0 cost the hourly epoch.
- [wrong-clocks](wrong-clocks.md): Keep the close that the log names, unless wrong clocks have put it far away.
- [latest](latest.md): A verdict is the latest only on the word of half of the seats.
- [roster-changes](roster-changes.md): Nodes sign a roster change again in each epoch, until a block has it.
- [attendance](attendance.md): Count the relays that take part, and never fewer because of silence.
- [version-5](version-5.md): What it seals, how it names weights, and two failed attempts at the stalls of the switch.
- [view-timer](view-timer.md): A view lasts five rounds, by times that no leader sets.
- [listings](listings.md): A relay can be seated if it was listed at 11 of the last 12 closes.
- [counting-operators](counting-operators.md): Weigh peers by the beacon's draw, since links are free.
- [old-epochs](old-epochs.md): Old epochs are kept by share, and copied when keepers leave.
- [encoding](encoding.md): One encoding, derived from the structs.
- [version-3](version-3.md): The sealed bytes of version 3.
- [the-past](the-past.md): Nodes run nothing before version 4, and a second program recomputes the rest.
- [format-2](format-2.md): How a log of format 1 is read and relaunched.

### The node

- [saturated-hosts](saturated-hosts.md): Probes that fill their own host slow down, or testify to nothing.
- [node-cpu](node-cpu.md): Where a node's CPU goes, and the curve code that we took out again.
- [budgets](budgets.md): A budget for whatever a stranger sends.
- [containing-peers](containing-peers.md): What a failure over a peer's bytes may cost.
- [probes](probes.md): Timing partners on a busy machine.
- [probe-batches](probe-batches.md): Large nodes send probes in batches.
- [not-asked](not-asked.md): No partner can make itself "not asked".
- [starved-probes](starved-probes.md): Probing when the processor is short.
- [store](store.md): SQLite, and what it does not do for us.
- [slow-disks](slow-disks.md): Keep the disk off the protocol's thread.
- [http](http.md): How verdicts are served.
- [mirror-admission](mirror-admission.md): Whom a busy mirror serves.

### Clients and other users

- [tor-exclusions](tor-exclusions.md): Hold Tor's exits by an exclusion that lets only the list pass.
- [one-client](one-client.md): The packages keep only the I/O.
- [lagging-pinned-hosts](lagging-pinned-hosts.md): Pinned hosts must show one history, and need not be equally far along it.
- [client-core](client-core.md): One client with no I/O for every language, its weights, and checkpoints that renew themselves.
- [client-table](client-table.md): A small table, and an update to it each hour.
- [repeated-doubts](repeated-doubts.md): The table keeps a doubt only if it comes back.
- [refresh-files](refresh-files.md): One file for a client's whole gap.
- [crowds](crowds.md): What twenty million clients wasted, at the peak and in a stall.
- [monthly-cap](monthly-cap.md): A month's bytes come at an even rate.
- [mirrors](mirrors.md): How clients find mirrors, and share them.
- [egress](egress.md): One place chooses the proxy for every request.
- [way-in](way-in.md): How a new or returning client gets a committee that it can trust.
- [which-country](which-country.md): A country offers its relays with the strongest evidence.
- [client-choice](client-choice.md): An empty choice fails, and a torrc is never empty.
- [owned-tor](owned-tor.md): Tor has its list only in memory, from a follower that owns it.
- [directory](directory.md): A signed directory that nodes follow.
- [adoption](adoption.md): How many relays must take part before clients rely on the verdict.
- [several-maintainers](several-maintainers.md): Listing what most of them do.
- [history](history.md): What a node remembers of past verdicts, and its alarms.
- [telling-operators](telling-operators.md): One message for a machine, neither lost nor repeated.
- [preview](preview.md): Ask the rule itself whether a place would be verified.
- [explanations](explanations.md): Explanations, studies and alarms under version 5, and "far" or "cannot tell".
- [csv](csv.md): One CSV reader for the whole product.
- [wrong-units](wrong-units.md): Refuse a study whose times are in the wrong unit.
- [packages](packages.md): The client in WebAssembly and Rust, and the page's check of the seal.
- [fleets](fleets.md): Static programs, the monthly cap, and an inventory that can be applied again.
- [page](page.md): Where an explanation comes from.

### Testing

- [fuzzing-conversations](fuzzing-conversations.md): Drive the real protocol from a faulty seat, and how seldom that finds the old crash.
- [simulator](simulator.md): The real protocol on a seeded network, clock and disk.
- [model-check](model-check.md): Exhaustive models, and fuzzers.
- [outside-check](outside-check.md): Holding the real programs against the manual, and what that found in version 3.
- [history-check](history-check.md): Checking the promises from outside, with every run.
- [lab](lab.md): Real processes with injected delay.
- [arena](arena.md): One model of worlds and plots.
- [rough-worlds](rough-worlds.md): Worlds as hard as the Internet.
- [holdout](holdout.md): A second generator of worlds, kept for judging only.
- [ci](ci.md): A shorter CI.

## Runs and reviews

Each describes the code of its day.

- [timing-after-the-rifts](timing-after-the-rifts.md): A judging, a node and a small close, in turns with release 0.5.0.
- [version-6-on-machines](version-6-on-machines.md): Both switches at 9,000 relays, and seven faults at 30,000.
- [close-on-machines](close-on-machines.md): The close with 231 members on 240 machines, beside release 0.5.0.
- [every-call](every-call.md): What each route and command costs.
- [close-baseline](close-baseline.md): Where release 0.5.0's wait went, with a control for each cause.
- [rule-6-heirs](rule-6-heirs.md): A mend for successors, which let far liars in and was taken out.
- [rule-6-one-network](rule-6-one-network.md): A refit behind version 6's proof, which we did not ship.
- [large-losses](large-losses.md): Losing a quarter of the relays or more, and over 15% colluding.
- [large-rosters](large-rosters.md): A live network of 90,000 relays.
- [separate-machines](separate-machines.md): Runs on up to 937 machines, and version 3 with 30,000 relays on 500.
- [full-size](full-size.md): The close on 23,000 simulated nodes, what each change gained, and what stands before the floor.
- [thousand-machines](thousand-machines.md): Power cuts, a loss of two fifths and a restart, with 30,000 relays on 500 machines.
- [where-the-time-goes](where-the-time-goes.md): The wait for a verdict on separate machines, phase by phase, and what to speed up next.
- [where-the-time-goes-again](where-the-time-goes-again.md): The same table after serving on the seal, beside release 0.4.0, and with real queues.
- [scale](scale.md): Each target of scale beside its runs, and what stands in its way.
- [last-timing](last-timing.md): Each target of scale, its three runs beside release 0.4.0, and what stands before its floor.
- [earlier-figures](earlier-figures.md): Every figure of speed and size from while version 5 was being built.
- [node-memory](node-memory.md): What fills a large node's memory, explanations from the judging's notes, and a new node's download.
- [large-node](large-node.md): A node's CPU, memory, disk and start at 30,000 relays and more.
- [route-load](route-load.md): Whether strangers can take more of a node than it allows.
- [node-cost](node-cost.md): What a volunteer's node costs.
- [clients](clients.md): What a client's refresh costs.
- [verdict-speed](verdict-speed.md): The speed of earlier rules.
- [paused-machine](paused-machine.md): Why one run accepted half of the false claims.
- [rule-3-replay](rule-3-replay.md): Version 2's attacks and bugs, played against version 3.
- [rule-3-review](rule-3-review.md): A model's attempts on version 3's bound, and its review of the tests and limits.
- [review](review.md): A model's review of the protocol.
- [changed-tests](changed-tests.md): Whether each changed test is as strict as before.
- [mends-undone](mends-undone.md): Which test fails when a mend of the server, the API or the history is undone.
- [trimming](trimming.md): A search for code to delete.
- [faults](faults.md): The faults of release 0.1.0, and their tests.
- [first-release](first-release.md): The figures of release 0.1.0.
- [baseline](baseline.md): The first commit that ran whole epochs.

## Designs that were replaced

Read these before you try one of their ideas again.

| Design | Replaced by | Pages |
|---|---|---|
| Quarantine: a key votes unless there is a sign that it ran elsewhere | [tickets](tickets.md) | [lost-disks](lost-disks.md), [quarantine](quarantine.md) |
| Version 2 of the rule, in release 0.3.0 | [rule-3](rule-3.md) | [rule-2](rule-2.md), [rule-version-2](rule-version-2.md) |
| Version 1, the cohort rule, in 0.2.0 | Version 2 | [cohort-rule](cohort-rule.md), [outages](outages.md), [sketches/](sketches/) |
| The rule of 0.1.0 | The cohort rule | [rule-1/](rule-1/), [scoring](scoring.md), [alibis](alibis.md), [attack-search](attack-search.md), [captures](captures.md), [hecklers](hecklers.md), [honest-losses](honest-losses.md), [last-witness](last-witness.md), [sides](sides.md), [small-floods](small-floods.md), [steadiness](steadiness.md) |
| Two rivals of that rule | Never shipped | [rival-rule](rival-rule.md), [likelihood-cut](likelihood-cut.md) |

[piece-grid](piece-grid.md) passed a proposal's pieces along a grid of members, which lying seats could clog.
