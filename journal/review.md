# A review of the protocol

This is a model's review: a language model that wrote none of the code read it against the design. No person and no
cryptographer has checked it. It covered `src/base`, `beacon`, `roster`, `log` and `protocol` from commit 5c5cdb6 to
43361d7, and looked only briefly at the links, the driver and the routes. It did not cover the scoring rule.

Findings come from reading, and their figures from arithmetic at 256 seats and 9,000 relays, unless they say
"reproduced". Fixes were checked by reading too, but for the reproduced ones, whose inputs were run again.

## Sources

| Opened | How much |
|---|---|
| Ling Ren, "From Tendermint to Simplex", Decentralized Thoughts, 2025 | Whole. It gives the single-decision form. |
| Commonware, the specification at the head of `consensus/src/simplex/mod.rs`, commit 002ceef | Whole |
| simplex.blog; TON, "Simplex Consensus in TON" | The opening paragraphs |
| A third party's notes on DHPVSS, adithyabhatkajake.github.io/Notes/CDGK22-PVSS.html | The dealing and decryption equations |
| Cascudo and David, SCRAPE | The abstract and the start of the introduction |

Chan and Pass's paper and "YOLO YOSO" were not opened, so neither comparison is with the original or its proofs.

## Consensus against Simplex

The three votes, the exclusion of finalize and nullify in one view, the move to the next view on either certificate, and
the need for a nullification of every skipped view all match the single-decision form. There are four differences.

| Difference | Judgement |
|---|---|
| A proposal carries no certificate. Each voter justifies the block from those that it holds. | The same condition. Commonware also fetches them. Progress needs certificates to be stored and gossiped, and they are. |
| A seat may notarize after voting to nullify. In Ren's form it leaves the view. | The proof does not use it, and Commonware allows it. The model includes it. |
| A seat votes to finalize only once it holds the block, and only in the highest notarized view. | Stricter. It makes a final block available, and lets a relaunch find one. |
| Timeouts grow with the view, and are short for a leader that sent no list. | They bear only on speed. |

No way to fork was found in the rules, the journal, the quarantine, the handover or skipping. The relaunch argument holds
if the stores that it counts are honest: a store's list of hosted keys is its own word.

## The beacon against DHPVSS

The encrypted shares, the one proof over a dual-code sum, and the opening's proof match the notes. There are three
differences.

- The dual word is (i + ρ)ⁿ⁻¹⁻ᵗ for one hashed ρ, and not a hashed polynomial. Its degree is right for a sharing of degree
  below t, and a bad dealing passes for fewer than n values of ρ.
- The dealer's key is fresh for each dealing, and the proof shows knowledge of it.
- Dealings are summed before they are opened. The notes say that the scheme is not homomorphic across dealers. It is
  here, because the dealers' keys are summed too: C − xR is linear in both. Secrecy of the sum then rests on the proofs
  of knowledge, as `spec/beacon.md` argues. We found no gap in that sketch, which is not a proof.

The node signs dealings, takes f+1 from distinct seats, and opens only after finality. It broke one rule (11).

## Findings

Almost all of the serious ones have one cause: the node believed a claim, or kept the first thing that it was given,
where that could not hurt safety. Each such place let a few colluders stop progress.

| | Weight | Finding | Outcome |
|---|---|---|---|
| 1 | High | Seats dealt only while their own pool was short. One seat sends an invalid dealing to the first 85 honest leaders and a valid one to the rest, and 85 views fail: about an hour. | Fixed. A member says when it is short, and the others deal. |
| 2 | High | Fetches chose at random among all who claimed to have a thing. 128 keyless guests could cost 50 views, minutes a hop for a decision, and reports sent in time. | Fixed with 22. Peers are ranked, and only a seat's link is a member's. |
| 3 | High | Lists named changes by hash, oldest first. 128 relays that sent each member a different version blocked every change for ever, and so the end of every quarantine. | Fixed. Only new listings need f+1 lists, by a hash that the sender cannot vary. |
| 4 | High | A link in its handshake was the first evicted, so reconnecting guests kept members from linking. | Fixed. Handshakes are bounded apart. See 24. |
| 5 | High | Each key had its own allowance and there was no total. One stranger could also get every keyless peer dropped. | Reduced. Allowances shrink sixteenfold under load, and requests wait. See 24. |
| 21 | High | The fix that this review proposed for 3 let an evicted relay enrol again in the block that evicted it. Reproduced. | Fixed |
| 22 | High | The first fix for 2 marked a failing link, so a colluder shed the mark by reconnecting. | Fixed. It sticks to the endpoint for the epoch. |
| 6 | Medium | The first three neighbours to answer could tell a stale node that it was current, for good. | Fixed |
| 7 | Medium | A key moved to another node voted with no record of its votes. | Fixed for a store that has run and knows the key. A new store is still the operator's word. |
| 8 | Medium | Old blocks were shared out by node, and colluders can run many: 30 honest nodes kept 6.5 copies. | Fixed. The draw is by relay. |
| 9 | Medium | One fast clock and f early lists closed the epoch for everyone. | Fixed |
| 10 | Medium | Each one-slot announcement cost a pass over every link. | Fixed |
| 23 | Medium | After the fix for 5, a busy peer could never finish serving a state. | Fixed. Pages outlast an attempt. |
| 25 | Medium | `recompute` used an export's state before anything vouched for it, and read out of bounds. Reproduced. | Fixed |
| 11 | Low | A member opened a final block's sum without verifying its dealings. | Fixed |
| 12 | Low | A node that sees its own signature on something else abstains and later resumes, where the design says that it stops. Two running copies of a key may not notice each other. | A different list in a block is now noticed. The rest stands. |
| 13 | Low | A node with many seats could push lists larger than a message. | Fixed |
| 14 | Low | After 1,024 proposed blocks a member was dropped by its peers. Blocks pile up with views, and view 32,768 stops a node. | The first is fixed. The rest stands, and takes days without a decision. |
| 15, 16 | Low | A block could take 96 MB. Closed links were not swept while the pool was empty. | Fixed |
| 17 | Low | Genesis did not check founders' last reports or sharing keys. | Fixed. A node checks the keys when it starts. |
| 26 | Low | A verdict with columns of different lengths threw `out_of_range`. Reproduced. | Fixed |
| 27 | Low | A client's saved file with an extreme expiry overflows a subtraction of times. Reproduced. | Fixed in 5f6c74d |
| 28 | Low | A journal record with a mended checksum, on a shelf that no peer may use, binds a null reference. Reproduced. | Fixed in 5f6c74d |
| 18 | Low | If 15% signal an upgrade falsely, it can start with under a quorum upgraded. The network then waits for stragglers. | Stands |
| 19 | Low | A new node follows the succession from genesis with no age limit, so one old quorum's leaked keys can feed it another log. | Reduced. An operator can give a `checkpoint`. |
| 20 | Low | A seat whose relay has left the roster cannot get a nonce into the log. | Stands |
| 24 | Low | Under load 128 guests still get 32 MB/s. A relay that wants to join is a guest, and a flood of connections evicts it. Colluders with places can fill the listener of a node of about 90 relays or more. A quarantine silences all of a node's seats, which stops a network where that is more than f. | The first and third are fixed. The others stand. |

Three of the findings (21, 22, 23) were made by the fixes for others, and the last round of fixes has had one reading.

# The second review

Also a model's review, by one that wrote none of the code that it read. It covered every change outside `src/audit` from
bad3ac4 to 5ccfd8f. It also wrote the fixes below, so its own reading of them counts for little.

## Sources

Neither paper could be opened this time either. These were:

| Opened | How much |
|---|---|
| The IACR's abstract of Chan and Pass; simplex.blog | The abstract, and the opening paragraphs |
| The type definitions of a third party's Rust implementation of Simplex, which quote the paper's definitions and its five steps | Whole. The quotations could not be checked. |
| `dhpvss.swift`, by Joakim Brorsson, 2023: an implementation of DHPVSS | Whole |

The rules of `consensus.cc` and the beacon's algebra did not change. Against the quoted steps they differ as the first
review says, and a vote to finalize names its block, where the paper's names only the height. The new wait for fuller lists
takes a quarter of the first view, so the bound on a message's delay shrinks by that much. Safety does not use it.

The equations in `docs/beacon.md` match that implementation: the encrypted shares, the two weighted sums under one proof,
the opening and its proof, and the proof of possession. Its dual polynomial has degree n − t − 2 for a sharing of degree t,
which is our n − 1 − t for a sharing of degree below t. It has nothing like our sum of dealings, so that still rests on our
own sketch.

## What held

| Change | Why it is safe |
|---|---|
| The forecast | A slot of the pool never changes, and a forecast is used only if the block has exactly its slots, with the pool's bytes. The early sum uses no secret, and shares are still opened only after finality and verification. |
| The abridged journal | A block leaves out only parts that the journal took from the pool in an earlier record, and its hash is checked when it is rebuilt. It is still written in the step that sends the vote, or before. |
| Blocks in columns | The encoding is canonical, so decoding and encoding return the same bytes. |
| The client's unchecked handover | It is skipped only for the very statement that the client has already checked against that committee, and the successor's hash is still compared. |

Simulator seeds 770001 to 770100, which nobody had tuned on, broke no promise. They found none of what follows. As above,
figures come from arithmetic unless a finding says "reproduced".

## Findings

| | Weight | Finding | Outcome |
|---|---|---|---|
| 29 | High | A kept block faced the draw again at 3,000 epochs, and the draw was a remainder by the roster's size. After one relay of 9,000 left, a block's copies fell from 301 to 10 with a node for each relay, and from 101 to 10 with 1,000 nodes. The tests had held the roster fixed. Reproduced. | Fixed in f384eed. A network that outgrows 300 nodes now keeps its last 3,000 blocks for good, and one that shrinks to 300 draws again, with the same lots. |
| 30 | Medium | `checkpoint` was compared with a stored committee that both the skipper and the replay write. One peer with an old quorum's keys showed forged handovers, served the true log up to the checkpoint, and then had the node skip to a forged state. Reproduced. | Fixed in f384eed. Each checks the committee that it uses. Such a peer can still stop a new node. |
| 31 | Medium | A short window was repeated if under 60% answered, though 36% complete an epoch. When all nodes started late with half of their partners silent, each waited for the others, and the block had no report. Reproduced. | Fixed in 338eaea |
| 32 | Medium | HTTP took turns by connection, so 39 connections from two addresses would make every bundle a 503. Reproduced at a lower rate. | Fixed in c0870e4. Turns go by source. 39 sources can still do it, so clients need mirrors. |
| 33 | Low | `recompute` and `export` gave up at the first answer of a busy node. Reproduced. | Fixed |
| 34 | Medium | A store written before these changes opens, but its epochs with reports do not recompute: the scoring rule changed and kept version 1. Reproduced. | Stands. It is harmless only until a network is launched. |
| 35 | Low | Under load, idle guests and unfinished handshakes count as sharers. A node that is behind is a guest, and can be held to 10 KB/s a link. | Reduced. Only guests that are being served count. A crowd that keeps asking still leaves each 31 KB/s. |
| 36 | Low | One relay that signs two reports makes many forecasts miss, and a trickle of reports puts them off. The verdict then takes as long as it did without them. | Stands. The forecast's gain holds only in calm epochs. |

# The third review

Again a model's review, by one that wrote none of the code that it read. It covered every change from 3da2d03 to 39bc6e9 in
`src/base`, `log`, `protocol`, `probe`, `node` and `cli`, and in the history check. It did not cover the scoring rule.

The papers could still not be found. The notes on DHPVSS and the opening of TON's account of Simplex, both named above, were opened
again. Neither the votes nor the beacon's algebra changed. As we read the scheme, it asks only that dealings are fixed before any is
opened, and not when they are made.

## What held

| Change | Why it is safe |
|---|---|
| Seats deal once the probing ends | Every turn that is left falls due at the close, whatever the clock did, so the n − f honest seats can still supply f+1 dealings. No leader proposes without them, and a block with fewer is invalid. With f seats silent, the honest have dealt halfway to the close on average, which is before the first forecast. |
| Remembered secrets | They are filed under both public keys, so a new key gets a new one. The packets' key still hashes in the network and the epoch. The last preparing thread is joined before the next starts. |
| Converted keys | The same two checks reject a bad key, and the hash is of the same bytes. |
| Overtime | It ends when reports are due, 150 s before the close. Both rate limits apply in it, and a partner gets at most 32 questions, of the 128 that it will answer. |
| Guests' allowance | A guest is charged for at least 16 sharers and for every guest in debt, so taking turns gains a crowd little. |
| `Random::below` | 2⁶⁴ mod the bound is below the bound, so the added test rejects the same draws. |

## Findings

| | Weight | Finding | Outcome |
|---|---|---|---|
| 37 | Medium | The history check's clients came to share the checking of a block. That weakened no check, but it lightened the load of the test that had failed from load. | Reverted in 81c9005, before the next campaign |
| 38 | Low | The test for a clock step leaves out the overtime. A node that has lost time, and whose clock then steps forward by 150 to 225 s, can sign after the close. Reproduced. | Fixed in 2ed91c4. A new plan drops the samples so far, so such a step in a window's last minute can now leave a large node too little time. |
| 39 | Low | Dealing begins just as overtime does, so a member that is short of CPU verifies dealings while it catches up. | Stands |
| 40 | Low | The remembered secrets are all dropped when there are 32,768. A node of over about 400 relays fills that within an epoch, and gains nothing. | Stands |

# The fourth review

A model that wrote none of the code read the changes to the log, the beacon and the fault tests from 5063d5a to b75cbb9. It did not cover the
scoring rule or the probes, and did not run the models again.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | `closed_at` can now lie a year back, after slow clocks or one slow clock and f false lists. If that epoch or the next ended a term, every client stored the date as `took_office`, and refused its own checkpoint for good. Reproduced. | The client keeps `took_office` between the one that it had and the verdict's close. A checkpoint that is first made in that term is still refused, until the next handover. |
| 2 | Eviction used to keep pace with joins, and now takes 24 epochs. An operator with 15% of the directory at every moment could swap its ids, and have 4,422 of 12,072 relays in the committee's pool: 37%. That unlisted relays were drawn is reproduced, and the figure is arithmetic. | Their reports no longer count for the pool. Those of the last three or four epochs remain in it, which allows about 20%. **Open:** they witness for the whole day, so the 15% bound on enrolled relays no longer follows from one on the directory. |
| 3 | The new comparison with controls caught a bad epoch in 89% of trials, and the old one in 98.5%. | Replaced by the option that is as strict: see [history-check.md](history-check.md#accuracy-with-colluders-in-f-seats). |
| 4 | Seats in quarantine that follow the others' votes give up some safety. `epochs.pml` held with one faulty seat and two lost disks, and now does so only through a guard that no node can check. | Kept, and now stated among the limits and in `spec/README.md`. |
| 5 | No simulation had colluders beside seats that follow votes. | A test has f colluders who sign false nonces, f lost disks and a partition. 200 seeds did not fork, and 16 are kept. |

On 4: a fork needs colluders and seats in quarantine to be 171 of 256 in one epoch. That is 86 lost seats beside f colluders, or about 133 beside
15%, and the old rule stopped there until a relaunch. The design counts seats in quarantine against f, so all of it lies beyond that bound. We
looked for a rule without the trade and found none. The old disks and f others must be able to decide without anyone else, or f crashes would
stop the network. Then a decision that those f hide looks like none, to all but a clock. A handover to lost disks does not need the rule. Without
it, more than f losses in one epoch stop the network, and with it colluders can still hold that epoch up by keeping silent.

## What held

- A quarantine can end with the nonce's block. That block was made after the loss, so the old disk never opened the next epoch. A second loss draws a
  new nonce, and a node that skips the block signs it again.
- With up to f seats in quarantine, false nonces gain nothing: a followed vote has every honest seat that remembers. A relaunch still meets every quorum.
- f false lists alone cannot move `cutoff`, `closed_at`, `valid_until` or the next close beyond honest members' times. f+1 lists include one that an
  honest member confirmed. Validity reads the lists' times and no clock.
- Nonces are one a relay, former relays are capped by id and in all, and the marks on a surplus epoch are capped.
- A succession is signed for one epoch and one entry, and standing is taken out as it is given, so it cannot be copied or moved to another claim.
- A node never drops an epoch of its share, and checks what it repairs against the decision, the state's hash, the seal and the beacon.
- Catching up weighs neighbours by the beacon's draws. The rules' exceptions make an epoch incomplete, but not those that belong to one machine.
- The scheme's version can stay 1, since signatures and sharings cover the network id. A proof of possession does not, and proves the same thing in any
  network. `checked_beacon` kept every check. A format 1 relaunch follows the handovers from genesis to the last seal, which fixes the state.
- The campaign's start condition has the same bound, taken from the nodes' own times.
- The simulator keeps its old faults, and the bounds that the new rules do not replace, but for one. After fast clocks have set a close, the referee waits one more epoch before it
  demands a complete one. That epoch can be overdue though its close lies ahead, which the test of agreement could not see.
- The `everything` scenario, which is new, takes down a sixth of the nodes and not a third, since beside colluders who withhold reports the
  missed epochs would have no verdict. The campaign's colluders come from the lab's new worlds, so its figures do not compare with earlier ones.

# The fifth review

A second model read the fourth review's own mends, and was the first to read the changes to the probes. It wrote the mends below, which
nobody else has read.

| Change | Judgement |
|---|---|
| 1f89e15, a client's trust | Right for a running client. A checkpoint that was made in the misdated term still took the handover's date. Now no handover's date is used: a checkpoint has that of its committee's latest seal, and never a future one. Trust can last one term longer than it did, counted from when the committee last served. |
| b5bd16c, no committee from unlisted relays | Sound. They can still be drawn to top the pool up to three quarters, but that also keeps a short directory from handing the committee to the few that it lists. |
| 8c3e4ef, one new error | It does what it says, and by the trials is as strict as the old check about lost relays. Its catch of liars is unmeasured, and one campaign in nine may fail by chance. |
| 9334fa4, lost disks beside false nonces | It stays within assumption A, four of seven, and checks that votes were followed. It shows safety only, and asks for no recovery. |
| d77c4bc, "not asked" | No way was found for a partner to cause it. An answer may come over another family than its question, but the nonce must first reach the address asked, so the time is no shorter. |
| 5e611bb, addresses offered | Sound. Unverified rows keep every listed address. |
| 7d2edf2, evasions in the lab | Sound. Relays with odd keys or unsendable addresses run no node, so they test only the asker's side. |

| | Finding | Outcome |
|---|---|---|
| 1 | Relays that listed the members' endpoints passed for a quorum, and confirmed a node's epoch. Reproduced. | A link counts for a node only once that node names its key: see [counting-operators.md](counting-operators.md#whom-a-link-that-dials-in-speaks-for). |
| 2 | Unlisted relays witnessed for a day. Reproduced. | From the second close they are judged as newcomers, and their standing is set aside. Clearing only `witness` would have let them use up their town's admissions. Two epochs' joins can still overlap with them. |
| 3 | A leader whose own directory lacks a relay does not hold its enrolment, though a quorum lists it. The test of admission passed only with five leaders in seven. | The delay is one block, and is now stated. The test waits for one of those five, and then allows one block as before. |

# The sixth review

A model that wrote none of the code read the fifth review's mends, the lab's new worlds as the fault tests use them, and the scoring rule.

| Change | Judgement |
|---|---|
| fde1a89, a checkpoint's date | Sound. The date comes only from a seal that the committee is checked to have made, and is kept only if the whole refresh passes. |
| f385516, standing set aside | It does what it says, and cannot stall: one listing ends it, in an incomplete epoch too. It does not bound an operator: see 1. |
| 2e1f677, whom a link speaks for | Sound. No code takes the endpoint of a member's link that has none. The cap on places stays, and the two new tests ask more than the old one. A node that cannot dial out now gets no confirmation of its epoch from links that dial in. |
| 8be0f3c, the test of admission | As strict: one block, once the leader lists the relay. |
| d6631e1, an old epoch's drop | As strict. The 404 is now asserted once, where it was waited for. |
| ae9cc03, the C example | Weaker: it compared two clients that share a filter, and no longer checked the relays' country. That check is back. |
| 7036403 and 11f3b2e, the lab's worlds | No limit or timing changed. `spread` leaves 40% of the colluders idle in one seed of four, where `blend` used all. The simulator and the campaign fix that share, and the two short tests in `tests/lab_history` do not. The found attacks on the old rule went with their vocabulary. |

## 1. Ids that are listed in turn

One listed close wipes a relay's count of unlisted ones. So an operator can keep up to 24 sets of ids enrolled, and have only one in the directory at
any close. 5063d5a evicted at once. With 17 honest relays and sets of 3, which is 15% of the directory, after 32 epochs and over 500 draws of 4 seats:

| Sets | Its relays that are not suspended | Its share of the seats |
|---|---|---|
| 1 | 3 | 16% |
| 2 | 6 | 26% |
| 4 | 6 | 34% |
| 8 | 6 | 49% |

The fourth review's 20% assumed that each swap costs a join. Counting only listed relays for the pool would hand the committee to the few that a short
directory lists. Only time tells the two apart, so a relay now has arrears: 4 for an unlisted epoch, less 1 for a listed one. They decide
its eviction, the close that is let pass and its place in the pool. With 1 for 1, two sets would last for ever. The cost is that a day's grace takes four days
to come back, so `Changes.EvictionTakesADayOfEpochsInARow` waits that long between its two outages, where it waited one epoch. An operator that spends
every join on new ids is back at the fourth review's 20%, by arithmetic. Nobody else has read this mend.

## 2. The scoring rule

It was read as a draft, with the veto and the town's own vote. Reading found no overflow or division by zero, up to 100,000 relays or
on a dense mesh, and no dependence on the order of evaluation. These were reproduced on the tests' made-up network of about 1,000 relays.
This review did not see them mended.

| What the relay controls | What it gained |
|---|---|
| One real witness in a town 90 km from Frankfurt | The town's own vote verified 33 of 50 newcomers in Singapore, by `other-places` within 250 km. |
| A claim of Oxford and not London, from Paris | `within_km` fell to 250 for 4 of 4. |
| A flood of 150 on 118 honest | The outvoted honest filled the ceiling first. All 150 were accepted, and none of the honest. |
| A claim 75 km from Madrid and not in it, from Paris | 20 of 20 and 150 of 150 were verified, and none in Madrid itself. |
| Only IPv6, where the honest have only IPv4 | 20 of 20 in Frankfurt were verified as Reykjavik, as founders or at a new address. None was with IPv4. |
| Ten in Berlin who claim a town of the anchor, and report true times | None of Berlin's 50 was verified, and 30 were rejected. Slander by twenty cost nothing. |
| A new address, or slowness with half of its friends | The veto left 40 of 40 escorted liars, and otherwise 1. |
| Silence to all but a friend, or 30 ms of padding | A lying witness was not dismissed in 30 epochs. |
| Five liars beside slow homes, with a far claim | Their pairs hid the homes' lines, and 7 of 10 went from unverified to rejected. |

A feigned line did not help against the veto in the one case tried. An anchor counts as proven, so a network of one town says `other-places`.

# The seventh review

It read the changes for scale that touch consensus, the beacon, the seal or a fault test. The model that read them wrote none of them. Unless a test is
named, a finding comes from reading. It found no fork, no early promise or opening, and no way to make a client accept what a quorum did not sign.

## Findings

| What | Outcome |
|---|---|
| A member took whoever passed a list on for the holder of its reports. A colluder's list that named a report which nobody had marked each honest peer that passed it on as unreliable for the epoch, and that link was never asked for the report again. | Mended: only the signer's own link counts. `tests/protocol/lists_test.cc` |
| A batch of probes is fixed for the epoch and shares its time in every round. So a colluder in it learns when all 12 samples of the other pairs leave. A short flood of the asker's line each time spoils those that are further away than the colluder, where it took three quarters of the window. The colluder cannot choose the pairs, and to spoil all batches still takes about the whole window. | Mended in this review: each round's batches are drawn afresh, for 64 bytes a pair. `Batches.TellNoPartnerWhenAllTheQuestionsOfAnotherLeave`. Most batches of 20 still hold some colluder, but to flood after all of those is to flood for most of the window. |
| Colluders who hold 61% of the mirrors can do more than delay. A client believes six sources that have nothing newer, so by replaying they keep the previous table on 5% of refreshes, until the next one. It is still valid, and has its true age. | Stated as a limit in the manual. |
| Steadied `countries` also rank a country's relays. One bad hour can take an honest relay out of the best tier for up to 11 more, while a newcomer has no history. | A trade that [client-table.md](client-table.md) had weighed. The manual now states it. |

## What held

- **The commit thread.** Outputs leave in the order of their steps, so whatever rests on a node's own unsynced vote waits behind that vote, an opening
  included. Certificates that hold nothing back are synced with the first vote that rests on them. HTTP reads the store itself, and a report is
  `pending` until its seal is synced. Waiting writes and held messages are bounded together. A node that alone holds f+1 seats can compute the beacon before its own
  last vote is synced, as it could at any time.
- **Judging during the vote.** A judgement is used again only for the same report root, and depends on nothing else of the block. A ruling is used again only for
  the same header. At most two proposals are prepared, and summing dealings opens nothing.
- **Passing over leaders.** Clocks decide only when to vote to nullify. A leader without a list is the only one whose wait does not grow, and a quorum has
  listed. Colluders who list first can bring the deadline forward, and so lead more often, but the rule of inclusion bounds any leader. No report is lost by it.
- **Pushed blocks.** They are taken only from a leader or a subscribed source, one for each link, and checked against the wanted hash. A false outline costs a fetch by tags.
  Nothing on that path throws outside a message's handling.
- **The aggregate.** Its weights bind the statement, the committee, the seats and every R. Keys have prime order, so each signature that nodes accept aggregates, and no
  member can spoil a seal for clients. The table is checked against the statement's hash, and its age as before.
- **Mirrors.** Clients go only to verified addresses, on port 80 or above 1023, and follow no redirect from them. Stalling and `Retry-After` cost time, and use up no honest source.
  A relay that shares its address with strangers can name a port of theirs, for one mirror's share of the requests.
- **Batched probes.** Each pair is still limited, skipped and counted by itself, so a partner has no new way to become "not asked".
- **Fault tests.** None was loosened. The simulator's check for forks now also sees outcomes that were never synced, and its storms gained slow disks, so a seed draws another run than before.
  The evasion test delays the same answers at the other end of the wire.

# The eighth review

A language model that wrote none of them read the late changes, two of which came from the seventh review. It only read, and found no defect in the node.

| Change | What held | What remains |
|---|---|---|
| fc305e0: only a list's signer is asked for its reports | The seat is checked before it is looked up. The change only removes requests. | A list that arrives by another peer first gives no short cut, so its reports wait for an announcement. |
| 5ddb0b4: batches are drawn for each round | A pair's count of turns only grows, by one, so it stays within the rounds drawn. A shared time is never one that has passed. | Pairs for one address stay together in every round. Only relays at that address learn anything from it. |
| 9c96b04: arrears | They follow from the block alone, fit their byte, and survive a new key or address. The one test that changed states the new rule, and asserts the same. | A relay that is unlisted at one close in five keeps its vote, which lets 15% of the directory hold about 18% of the witnesses. Leaving and joining again clears arrears, for two changes. One wrong directory now shrinks the committee's pool for a few epochs, at most to the three quarters whose odds the manual gives. |
| d969e76: the simulator's check after healing | The old check was wrong, since nothing can be judged if the only witness is silent. The new one excuses an incomplete epoch only if colluders are half of the witnesses and its own count of answers is under the bar. Everywhere else it demands more: every honest measurement. | |
| 2a912f3: the announced close stands | An epoch only closes later than before, and at most one and a half lengths and the grace after it opened. Clocks still decide nothing about safety. | In such an epoch nodes still plan their probes for the earlier time. |
| 6332417, c6e36c9, 99b5ee1: voting, quarantine and catching up are divided into classes | The conditions and their order are the same. Each class that starts jobs has its own guard against a late result. The planted bug is still one list too few. | |
| faa8b85: the history check compares both outputs of `fetch` | The old check was wrong, since plain `fetch` now prints the clients' table. Output with diagnostics meets the old comparison, and four more fields. | The output, and not the option, chooses the comparison. So a `--diagnostics` that printed the plain table would have passed. The checker now demands both kinds. |

# The ninth review

A language model that wrote neither read 9c23d1a, [which keeps a close or gives it up at once](wrong-clocks.md#a-close-is-kept-or-given-up-at-once), and
47af89b, its referee. It planted bugs and ran scenarios, and found no defect in the node.

| Finding | Outcome |
|---|---|
| The new referee was less strict. It passed over any epoch whose close old lists had put far away, which is the very epoch that closed early. With the old node planted, seed 104791 passed. | Mended: only an epoch that ended within half a length is passed over. The old node fails 104791 and 104250 again. The new one passes both, 220001 to 220400, and 300001 to 301200 with mostly clock faults, of which 13 had an epoch passed over. |
| `ColludersAndTwoSlowClocksCannotGiveUpAClose` passed even if a slow clock gave up alone, because its colluders never listed early. | They now do, and that bug fails it. |
| No `Cutoff` test needed the fallback on the planned length. Members with no address family in common do need it. | It has a test, which fails without it. |
| An epoch can be later than the manual's 35 minutes. Clocks that were 85 minutes fast for 88 minutes made one last 145, where the old node closed it after 65. | The manual now says 95 minutes from when the clocks are right. |
| One fast clock and f false lists can now cause empty epochs: 13 in 60 lengths when colluders always state a late time, and none before. Full epochs were 59, and 57 before. | Left. That is more than f seats, and one slow clock could already cause an empty epoch. |
| All clocks a year back for 30 s make two empty epochs, where the old node lost nothing. In the second half of an hour, that hour's verdict is lost. | Left. A node cannot tell this from fast clocks that are put right, and assumption C allows it. |
| No `Cutoff` test fails if the flag of another epoch is counted. | Left. By reading, it is bound to the epoch. |

- **The flag** counts only from a member's confirmed endpoint, once for each seat, and only on a node whose own clock agrees or has closed. Colluders could already
  claim to have closed, which counts the same. If they withhold it, the honest quorum is enough. No block's validity reads it or a clock.
- **The stall under a year-long close** takes the same course with the kill at 20 s as the old node did at 60 s: an overdue epoch, an empty one, a whole one. It still catches `wild-close-is-awaited`.
- **The history check** ran `liars-clocks` and `liars-wild_clocks` once, on eight busy cores, and **did not pass**. They had 20 and 31 violations, and the controls 19, 20 and 28.
  All were of accuracy or of incomplete epochs, so the run says nothing on those. Every other check held.

# The tenth review

A language model that wrote none of them read 3dcc18e, [which mends the history check](history-check.md#mending-the-check-after-k-n-and-o), and the rule for
absent relays (f081211, c62c559 and 9f1d1bb). It ran no campaign.

- **The delay line is as strict.** With 80 connections, `wide_area`'s median round trip was 80.3 ms, none was under 80, and 0.53% of 31,430 packets were lost. Asked for
  5% loss, and then 20% reordered and 10% duplicated of what is left, 20,000 datagrams had 4.8, 19.3 and 7.7%, with a median detour of 20.1 ms.
- **The bound on false claims in every complete epoch** only adds a check.
- **The comparison with controls was less strict, and is mended.** It excused any number of relays that some control had lost at some time. Its planted losses were drawn evenly,
  so nearly all were new errors, but a fault costs the weakest relays first. Now an epoch is excused only if one control epoch had as many errors, but for one.

| Percent of `liars` clusters that fail, with the stretches and without | Before 3dcc18e | That, at 8 points in place of 5 | 3dcc18e | Now |
|---|---|---|---|---|
| No fault | 28.7, 1.9 | 2.3, 0.1 | 2.3, 2.0 | 3.2, 2.0 |
| Any 10 lost in one epoch | 71, 64 | 13, 5 | 100, 100 | 100, 100 |
| The weakest 10 | 73, 63 | 14, 8 | 6, 4 | 16, 56 |
| The weakest 15 | 96, 98 | 40, 38 | 10, 26 | 47, 100 |
| The weakest 20 | 100, 100 | 86, 91 | **21, 69** | 98, 100 |
| The very ten that controls lose | 69 | 5 | 3 | 6 |

These are [chance.py](history-check/chance.py)'s, on 120 runs under the rule of c62c559, which hardly moved the rates. The second column, from a variant with 400 trials, is the old comparison
at about today's false alarms. `third`'s rose from 4.4 to 4.7%. A penalty of one epoch that is no worse than a control's worst still passes. Excusing no first epoch after
healing would catch it, with 21% false alarms.

**The two tests of the ceiling are as strict.** Like the old one, `BoundsRefusalWhateverIsReported` fails with no ceiling, and with one of 27%. `SparesNoOutvotedLiars` fails if the ceiling
spares the outvoted. No test of the rule fails if strays take no room, and none did before. The old test's even split of the whole network now leaves 475 of 1,000 verified, where it demanded 520.

**The rule for absent relays had three defects at 9f1d1bb.** `driftway-lab search` found none of them.

| Finding | Before f081211 | At 9f1d1bb |
|---|---|---|
| An absent relay counts against a side that was lately refused, and so renews the refusal. Two of a town's 52 relays are down, and the rest are congested for one epoch. | They lose that epoch. | They lose 13. If the dead outnumber them, it does not end. |
| Founders who never answer stay in good standing, count as absent and take no room. 1,350 of them, with no machine, claim the towns that others cannot prove, in six worlds. | 96.8 to 98.9% of the honest are verified. | 79 to 93% at c62c559, and the same in the two that were run again. Before, that took machines that answer. |
| A remote relay's least time can be 30 ms over the fastest curve if a flood is silent toward it. It is then absent, and cannot dissent. 1,350 liars flood each of 109 remote towns of 3 to 20. | 23 floods get in, of towns of at most 5. | 38, and of towns of 6 and 9. With every founded relay present, 23. |

All three are [mended](outages.md#an-attack-on-the-mend).

# The eleventh review

A language model that wrote none of them read three sets of changes for speed. It found no wrong answer, lost data, crash, leak or lost bound, and changed no code.

**The HTTP server on epoll** (a7cc158, 7392a47, 12e4f17). The http, api and net tests pass under ASan with UBSan, and under TSan. Under both, the server with a small handler of
the review's own also met bad clients on loopback, with and without a rate.

| Clients | Result |
|---|---|
| Long folded headers and trailers, lengths of 2^64 - 1, two kinds of length at once | 431, 413 and 400 |
| A byte every 50 ms, with a deadline of 1 s | Closed after 1.1 s |
| 20 that pipeline without end | Another client waited 6 to 8 ms, and 19 at worst |
| 5 s of damaged requests, resets, half-closes and stalls; then a stop in the midst of more | No report, and no descriptor left open |
| 12 at once, with five descriptors to spare | All served, in at most 10 ms of CPU |
| One download at 5 to 1,000 Mbit/s (no sanitizer) | Within 0.6% of the rate, although timers now count milliseconds |

No header's value holds a request's text, and a throw from `HttpHeaders::set` in a route becomes a 500. With a line break planted in `Cache-Control`, the fuzzer's seeds fail.

**The store** (c88c329, 95e1ba8). At each sync of 70 random commits, some under a reader's snapshot, we lost 1%, half or all of the unsynced 4 KiB blocks. All 558 such stores, with
pages of 4 or 64 KiB, were sound and held the commit whole or not at all. Disks of 3, 9 and 20 MB filled up and kept every confirmed commit. The zeros go only past the file's end, through
SQLite's own descriptor, so they meet no frame and drop no lock. Format 1's tests pass.

Large pages cost most where little is kept but seals. This is the growth of a model like [page_order.py](slow-disks/page_order.py), without the journal, at its sizes:

| Epochs kept whole | GB a year with 4 KiB | With 64 KiB |
|---|---|---|
| All | 30.8 | 31.1 |
| One in 9 | 3.86 | 3.95 |
| One in 300 | 0.32 | 0.37 |

With blocks a ninth or a thirtieth as large, it is up to 22% more, but at most 0.14 GB a year. A store of format 2 that was made with small pages keeps them, and counts the log's bound in pages:
a commit compacts first from 8 MB, not 128. No release made one.

**The probes** (7f902f1, 0fb1a71, 7636450, 7fdea0e, d13393b, 062e7f8). A pair is asked whatever its key is, and the tests of evasion pass. An answer stamped after the wait gives no sample.
By reading alone: a step of the clock now counts as voided those questions whose wait ended since the last wake-up. They used to count as unanswered. No report depends on either counter.

## The recount of the lists

a328728 only adds to the simulator. The recount shares no counting code with the node, and works out f for itself. `slip-in-late` now has f lists behind its late report, where it had none.
A node that accepts the old block accepts the new one too, so the trick is as strict. This review was by reading alone.
