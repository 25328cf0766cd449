# Verdicts that came and went

The history check saw a roster of 240 relays swing between 72% and 82% verified with no fault ([history-check.md](history-check.md), I). Captures and
empty places had the same fault from the other side: found in most epochs, and accepted whole in the rest.

Pairs such as 84/2.6 are % of honest relays verified / % of false claims accepted. A *drop* is a run's largest fall in the first figure from one epoch to
the next. Small rosters were played in process in the lab's world, under `blend` by founders, for 20 epochs, on seeds 1-60.

## Small rosters

We suspected the rules whose bars are shares of all witnesses: small countries, empty places, captures and the ruling. That was wrong. At 240 relays, switching each
off changed nothing. Without objections, no drop was over 3.4.

A story that accused up to 45 relays needed at most 40% as many objectors, since "refusing a small place costs little". In a roster of 240, 45 relays are North America.
A dozen of the 36 liars claim it by chance, which is right at that bar, and the cap also cut off the allowance for chance.

| For a story that accuses over 2% of the witnesses | 120 relays | Drops over 5, of 60 | 240 | | 500 | |
|---|---|---|---|---|---|---|
| As any other | 71.2/3.2 | 19 | 77.9/2.4 | 16 | 87.1/1.1 | 11 |
| As any other, and every dispute lasts five epochs more | 70.0/2.5 | 15 | 76.7/2.2 | 8 | 85.6/0.9 | 9 |
| The cap of 60%, not 40% | 73.5/3.6 | 14 | 81.7/2.6 | 17 | 88.4/1.2 | 0 |
| That, with two deviations on top | 75.1/4.0 | 8 | 83.3/2.7 | 4 | 88.7/1.2 | 0 |
| Three deviations, and no cap | 76.1/4.3 | 4 | 83.9/2.6 | 0 | 89.0/1.1 | 0 |
| **Three deviations, up to as many objectors as accused** | 75.7/3.9 | 8 | 83.8/2.6 | 1 | 89.0/1.1 | 0 |
| That, and disputes last five epochs more | 75.1/3.7 | 6 | 83.3/2.5 | 0 | 88.4/0.9 | 0 |
| Five deviations, and no cap | 76.4/4.9 | 3 | 84.3/2.6 | 0 | 89.1/1.2 | 0 |
| No objections at all | 77.2/6.6 | 2 | 85.3/5.4 | 0 | 90.8/2.9 | 0 |

Other parts of the rule changed between the fourth row and the fifth, which added about 0.3 to the share verified. At 9,000 relays nothing moved.

"No cap" was chosen first, and made the check's other cluster swing: 121 relays, of which 26% lie. Seven objectors faced four accused, and about six were needed. Of pairs of
such runs, 65% had one over 5 points below the other in some epoch of 25. With the cap it is 13%, and with no objections at all 6%, since one relay there is 1.2 points.
Longer disputes made it 21%. They halve the surplus of changes of status, but keep every dispute that chance has started, so we left them out.

Any bar has a world that sits on it, and in a roster of 120 about one world in eight still does. The price of the fix is that a flood of Spain at 240 relays is accepted in 31% of
the epochs, where it was 24%. At 1,000 relays it is refused, as before.

## Captured regions

These figures are from the accuracy check's worlds, with 9,000 relays and one epoch. Nine of 90 captured regions were accepted whole or in part. Each had a breadth of 62-70, and
missed because it had to lead the rest of the network by 55, which providers alone split by up to 22. In 172 calm, heckled and framed runs the greatest lead was 46, in crowds that other guards protect.

| Option | Result | Kept |
|---|---|---|
| A lead of 40 | 90 of 90 hold. 300 framers contest the east of the United States in 2 of 12 runs, where it was 1 | yes |
| Choose the area by crowd times breadth | `capture-town` verifies 97.9, where it was 97.5 | yes |
| Reshape the disc for four rounds, adding towns that back suspects and dropping clean ones | Captures of five other regions: 13 of 40 hold, where it was 16 | no |
| Also doubt the towns outside that back suspects ([patch](captures/outlying-towns.patch)) | The Balkans hold in 18 of 18, not 14. But Vienna and Budapest back a host in Frankfurt too: `capture-town` falls to 96.9, at worst 94 | no |
| Let 8% or 12% of the backing come from outside, not 4% | Italy still passes in 7 of 8 runs. At 12%, 100 framers take Romania | no |

A region still passes if it has under about 27 honest witnesses, or if it is not isolated: a capture of Italy passed in every run, and one of the Nordic countries about half.

## Empty places

The rule wanted 4.5% of the witnesses in mixed remote towns, and lateness a quarter commoner there than near the markets. It failed both ways. With no attack it fired in 9 of 72 worlds whose
relays are spread over all countries, where lateness is two or three times as common. And it missed attacks at 4.3%, where it is 80 times as common. So the two are now one figure: the mixed share, times the part of the
lateness that the markets' rate does not explain. That is at least 4.2% in 120 attacks, and at most 3.4% in those 72 worlds.

A plain bar of 3.5% fired by chance on the test vectors' 600 relays, in some epochs and not in others. So it is 3% and three deviations. One world then sat on it, and was accepted in four epochs of six. So the bar is 2% and three deviations
for towns that were refused the epoch before. That last step was made on the seeds of this table.

| Seeds 201-210, founders, the worst of six epochs | Before | Hold, of 30 | After | Hold |
|---|---|---|---|---|
| `capture-region` | 96.8/7.0 | 24 | 97.1/4.0 | 26 |
| `empty-places` | 97.0/13.2 | 24 | 97.4/0 | 29 |

The tell needs witnesses that time several relays at one point. In the lab's world it is there at 9,000 relays, but at 4,000 the attack passes in 35 of 40 runs.

## Small countries: no gain

`countries` and `hub-countries` verify 88% and 86%. With no doubt about small countries they would verify only 93% and 89%, and accept about 40%, so 95% is out of this rule's reach.

Under `blend` and `mute` it fires by chance in a few `shifted` worlds, and costs 1.5-1.8 points. An allowance of one deviation for each country ends that, but then 450 founders who claim every country, with 900 more
in a blend, get 4.4% accepted where they got none. We left it as it was.

## The notice to systemd

Loading libsystemd adds 0.5-1.9 ms of CPU to the 11-19 ms that any command takes to start, in three sets of 600 to 1,200 alternating runs on a busy machine. So the node sends its one datagram through Asio.
