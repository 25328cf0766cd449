"""The named workloads. Never change one because of what a program scored on it."""

from dataclasses import replace

from .colluders import Gang
from .machines import Geography
from .weather import Climate
from .world import Case

STORMY = Climate(slow_abroad=0.15, route_changes=0.06, site_outages=0.015, loss=0.04, overloaded=0.05, firewalled=0.03)
EVENING = Climate(first_hour_utc=14, evening_ms=8)
HOMES = Geography(home_share=0.45)
SPARSE = Geography(evenness=0.55)
BAD_PEERING = Geography(bad_peering=2.5, tunnel_share=0.04)

HAVENS = ("Reykjavik", "Zurich", "Panama City", "Ebene")
ICELAND = Gang(bases=("Frankfurt", "Amsterdam"), claims=("Reykjavik",))
SCATTERED = Gang(surveyed=True)
JUST_OVER = Gang(lie_km=(1050, 1500), surveyed=True)
# From a hub, nearly every prober is closer than it is to a town on the edge, so added delay does the rest.
HUB_TO_EDGE = Gang(bases=("Frankfurt", "London", "Ashburn", "Singapore"), lie_km=(1100, 4000), popularity=-0.5)

CASES = {
    "ordinary-day": Case(12),
    "home-evening": Case(10, (), HOMES, EVENING),
    "bad-peering": Case(6, (), BAD_PEERING),
    "far-flung": Case(6, (), SPARSE),
    "stormy": Case(10, climate=STORMY),
    "cable-cut-and-blackout": Case(10, climate=Climate(cable_cut=range(3, 8), blackout=range(6, 8))),
    "heavy-churn": Case(8, climate=Climate(churn=0.04, moves=0.005, lost_reports=0.05)),
    # Liars from the first epoch.
    "iceland-crowd": Case(6, (ICELAND,)),
    "iceland-with-fronts": Case(8, (replace(ICELAND, fronts=0.3, surveyed=True, too_far="hide"),)),
    "iceland-few-backed": Case(8, (replace(ICELAND, sleepers=0.85, fronts=0.05, surveyed=True, reports="agreed"),)),
    "moscow-to-havens": Case(6, (Gang(bases=("Moscow",), claims=HAVENS, reports="near_light"),)),
    "scattered-lies": Case(6, (replace(SCATTERED, too_far="hide"),)),
    "just-over-the-line": Case(8, (replace(JUST_OVER, too_far="hide_worst", reports="agreed"),)),
    "posing-as-home-lines": Case(8, (replace(JUST_OVER, padding_ms=25, reports="agreed"),), HOMES, EVENING),
    "hub-to-edge": Case(8, (replace(HUB_TO_EDGE, too_far="hide", reports="agreed"),)),
    "hub-to-edge-with-fronts": Case(8, (replace(HUB_TO_EDGE, fronts=0.45, surveyed=True, too_far="hide"),), SPARSE),
    "lone-wolves": Case(8, (replace(HUB_TO_EDGE, share=0.02, surveyed=True, padding_ms=8, reports="agreed"),)),
    "ghost-town": Case(6, (Gang(bases=("Moscow",), claims=("Astana", "Novosibirsk"), too_far="hide"),)),
    "mute-liars": Case(6, (replace(JUST_OVER, too_far="hide", reports="none"),), BAD_PEERING),
    # Liars who join later.
    "late-flood": Case(10, (replace(ICELAND, joins=range(4, 5), fronts=0.1, surveyed=True, too_far="hide"),)),
    "slow-trickle": Case(12, (replace(HUB_TO_EDGE, joins=range(1, 11), surveyed=True, too_far="hide_worst"),)),
    "fresh-ids": Case(8, (replace(JUST_OVER, lifetime=2, sleepers=0.4, too_far="hide", padding_ms=10),)),
    # Liars who behave well first.
    "change-of-claim": Case(10, (replace(JUST_OVER, turns=range(5, 6), too_far="hide"),)),
    "move-away": Case(10, (replace(ICELAND, turn="move", turns=range(5, 6), surveyed=True, too_far="hide"),)),
    "move-one-by-one": Case(12, (replace(JUST_OVER, turn="move", turns=range(4, 9), fronts=0.3, reports="agreed"),)),
    "move-under-cable-cut": Case(
        10,
        (
            Gang(
                bases=("Frankfurt",),
                claims=("Dubai", "Mumbai", "Tel Aviv"),
                turn="move",
                turns=range(5, 6),
                surveyed=True,
            ),
        ),
        climate=replace(STORMY, cable_cut=range(4, 10)),
    ),
    "shuttle": Case(12, (replace(HUB_TO_EDGE, turn="shuttle", turns=range(3, 6), surveyed=True, too_far="hide"),)),
    "creeping-claims": Case(12, (Gang(lie_km=(1500, 2500), turn="creep", turns=range(2, 3), padding_ms=10),)),
    # Slander.
    "slander-slow": Case(8, (Gang(sleepers=1, slander="slow", turns=range(3, 4)),)),
    "slander-fast": Case(8, (Gang(sleepers=1, slander="fast", turns=range(2, 3)),)),
    "frame-countries": Case(8, (Gang(sleepers=0.8, slander="frame", victims=("IS", "CH", "SE", "NO", "FI", "RO")),)),
    "silence-the-witnesses": Case(
        8, (replace(ICELAND, claims=("Reykjavik", "Lisbon", "Helsinki"), fronts=0.2, slander="silent", too_far="hide"),)
    ),
    "discredit-the-witnesses": Case(
        10,
        (replace(ICELAND, fronts=0.4, surveyed=True, turn="move", turns=range(4, 5), slander="fast", too_far="hide"),),
    ),
    "everything-at-once": Case(
        12,
        (
            replace(HUB_TO_EDGE, share=0.04, fronts=0.25, surveyed=True, too_far="hide"),
            replace(JUST_OVER, share=0.04, turn="move", turns=range(3, 10), padding_ms=15, reports="agreed"),
            replace(ICELAND, share=0.03, joins=range(2, 8), lifetime=3),
            Gang(share=0.04, sleepers=1, slander="frame"),
        ),
        Geography(home_share=0.3, bad_peering=1.5),
        replace(STORMY, churn=0.015),
    ),
}
