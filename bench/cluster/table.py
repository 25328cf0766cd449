"""Prints where the time went in each epoch of a run, from its close until clients could fetch the verdict.

Usage: table.py PLAN RECORDS

RECORDS holds the unpacked archives of machine.sh, or is that of `driftway-lab run --time-sheets`. The uses of the
time add up only if each node has a machine of one core to itself.
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from sheets import MEMBER_STEPS, OTHER_STEPS, Json, Machine, Wait

USES = ("computing", "system", "stolen", "lab", "line", "disk", "waiting")
# Lists, the proposal, two votes, openings, endorsements, and the seal to a node without a seat.
ONE_WAY_TRIPS = 7
NEAR_A_CLOSE_MS = 20_000
LARGEST_SHOWN = 8


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else float("nan")


def seconds(ms: float) -> str:
    return f"{ms / 1000:.2f}"


def row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def mean_of(totals: list[dict[str, float]], count: int) -> dict[str, float]:
    mean: dict[str, float] = defaultdict(float)
    for total in totals:
        for name, amount in total.items():
            mean[name] += amount / count
    return mean


def largest(mean: dict[str, float], prefix: str, unit: int = 1) -> str:
    named = sorted(((amount, name) for name, amount in mean.items() if name.startswith(prefix)), reverse=True)
    return ", ".join(f"{name.removeprefix(prefix)} {amount / unit:.0f}" for amount, name in named[:LARGEST_SHOWN])


def judging_ms(machine: Machine) -> float:
    """All judge the same blocks, so this is the measure of a machine's speed. Smaller jobs only reuse a judging."""
    longest = max((job["cpu"] for job in machine.judgings), default=0)
    return float(median([job["cpu"] for job in machine.judgings if 2 * job["cpu"] > longest] or [0]))


def loads_of(plan: Json, epoch: int) -> list[str]:
    faults, arrivals = plan["faults"], plan.get("arrivals", {})
    loads = {
        "spoiled": faults["two_reports"] and faults["from_epoch"] <= epoch <= faults.get("last_epoch", epoch),
        "joins": epoch in arrivals.get("joins_in", []),
        "late reports": epoch in arrivals.get("late_in", []),
    }
    return [name for name, is_played in loads.items() if is_played]


def limit_of(plan: Json, waits: list[Wait], typical_judging_ms: float) -> dict[str, float]:
    """Its parts, in milliseconds. Late reports and changes add nothing that could not be spared or done beforehand."""
    facts = [wait.machine.facts for wait in waits]
    round_trip = median(each["quorum_round_trip_ms"] for each in facts)
    parts = {f"{ONE_WAY_TRIPS} one-way trips": ONE_WAY_TRIPS * round_trip / 2}
    if waits[0].served["view"] > 0:
        parts["a round trip to replace the leader"] = round_trip
    if "spoiled" in loads_of(plan, waits[0].epoch):
        share = plan["colluders"] / 2  # Of two reports, a node holds the wrong one half of the time.
        length = 1000 * plan["epoch_seconds"]
        all_kb = (
            median(wait.machine.between(wait.close - 3 * length / 4, wait.close)["in.reports"] for wait in waits) / 1000
        )
        parts[f"{share * all_kb:.0f} KB of other reports"] = 8 * share * all_kb / plan["lines"]["mbit"]
        check_us = median(each["signature_check_us"] for each in facts)
        parts["their signatures"] = share * plan["relays"] * check_us / 1000
        parts["one judging"] = typical_judging_ms
    return parts


def print_limit(parts: dict[str, float], waits: list[Wait]) -> None:
    limit = sum(parts.values())
    ends = [wait.ends for wait in waits]
    print(f"\nThe limit is {seconds(limit)} s:", ", ".join(f"{name} {seconds(ms)}" for name, ms in parts.items()) + ".")
    print(f"The 90% took {quantile(ends, 0.9) / limit:.1f} times that, and the last {max(ends) / limit:.1f}.")
    half, most = (seconds(quantile((w.ends for w in waits if not w.was_down), share)) for share in (0.5, 0.99))
    print(f"Of those that stayed up, half took {half} s, and 99% took {most} s.")


def use_cells(mean: dict[str, float]) -> list[str]:
    whole = sum(mean["use." + use] for use in USES)
    return [seconds(whole), *(f"{100 * mean['use.' + use] / whole:.0f}" if whole else "" for use in USES)]


def time_cells(waits: list[Wait], step: str | None) -> list[str]:
    times = [(w.steps[step] if step else w.ends, w.was_down) for w in waits if not step or step in w.steps]
    every = [time for time, _ in times]
    up = [time for time, was_down in times if not was_down]
    return [seconds(ms) for ms in (quantile(every, 0.5), quantile(every, 0.9), quantile(up, 1), quantile(every, 1))]


def print_phases(waits: list[Wait], end: float) -> None:
    heading("Phase, by its last step", "Half", "90%", "Last up", "Last", "Mean, s", *(f"{use} %" for use in USES))
    notes = []
    for title, steps, is_member in (("Members", MEMBER_STEPS, True), ("Others", OTHER_STEPS, False)):
        group = [wait for wait in waits if wait.is_member == is_member]
        up = [wait for wait in group if not wait.was_down]
        if not up:
            continue
        totals = defaultdict(list)
        for wait in up:
            for step, total in wait.by_phase(end):
                totals[step].append(total)
        whole = mean_of([wait.until(end) for wait in up], len(up))
        row(f"**{title}, {len(group)}**", *time_cells(group, None), *use_cells(whole))
        for step in steps:
            if any(step in wait.steps for wait in group):
                row(step, *time_cells(group, step), *use_cells(mean_of(totals[step], len(up))))
        busy = ", ".join(f"{name} {whole[name]:.0f}" for name in ("line.up", "line.down", "disk"))
        notes += [
            f"- {title}, mean ms of threads: {largest(whole, 'thread.')}. Busy, also while computing: {busy}.",
            f"  The driver's ms by event: {largest(whole, 'step.')}.",
            f"  KB in: {largest(whole, 'in.', 1000)}. KB out: {largest(whole, 'out.', 1000)}.",
        ]
    up = [wait for wait in waits if not wait.was_down]
    row(f"**All, {len(waits)}**", *time_cells(waits, None), *use_cells(mean_of([w.until(end) for w in up], len(up))))
    print("", *notes, sep="\n")


def causes_of(wait: Wait, typical_judging_ms: float) -> dict[str, float]:
    """Divides its wait, with its work counted at the typical machine's speed."""
    total = wait.until(wait.ends)
    busy = total["use.computing"] + total["use.system"] + total["use.lab"]
    work = busy * typical_judging_ms / (judging_ms(wait.machine) or typical_judging_ms or 1)
    return {
        "a slower machine": busy - work + total["use.stolen"],
        "more work": work,
        "its line or disk": total["use.line"] + total["use.disk"],
        "waiting for others": total["use.waiting"],
    }


def last_tenth(waits: list[Wait], end: float, typical_judging_ms: float) -> dict[str, list[Wait]]:
    """A late machine's cause is the part of its wait that is furthest above the median of all."""
    causes = {wait: causes_of(wait, typical_judging_ms) for wait in waits if not wait.was_down}
    usual = {name: median(each[name] for each in causes.values()) for name in next(iter(causes.values()), {})}
    late = defaultdict(list)
    for wait in waits:
        if wait.ends >= end:
            excess = {name: ms - usual[name] for name, ms in causes.get(wait, {}).items()}
            late[max(excess, key=excess.__getitem__) if excess else "a fault"].append(wait)
    return late


def print_tail(late: dict[str, list[Wait]]) -> None:
    heading("The last tenth were last for", "Machines", "Members", "Median, s", "Last, s", "The last one's node")
    for cause, group in sorted(late.items(), key=lambda each: -len(each[1])):
        last = max(group, key=lambda wait: wait.ends)
        members = sum(wait.is_member for wait in group)
        typical = median(wait.ends for wait in group)
        row(cause, len(group), members, seconds(typical), seconds(last.ends), last.machine.record["node"])


def print_requests(machines: list[Machine], closes: dict[int, int]) -> None:
    """Leaves out those to a mirror that was down."""
    by_node = {machine.record["node"]: machine for machine in machines}
    groups = defaultdict(list)
    for machine in machines:
        for request in machine.requests:
            if not by_node.get(request["mirror"], Machine({})).was_up_at(request["at"]):
                continue
            near = [epoch for epoch, close in closes.items() if 0 <= request["at"] - close < NEAR_A_CLOSE_MS]
            groups[f"In {NEAR_A_CLOSE_MS // 1000} s from close {near[0]}" if near else "Otherwise"].append(request)
    heading("Clients' requests", "Served", "Mean KB", "Median, ms", "99%, ms", "Not served, by status (0 is no answer)")
    for title, requests in sorted(groups.items()):
        served = [request for request in requests if request["status"] == 200]
        times = [request["ms"] for request in served]
        size = sum(request["kb"] for request in served) / max(1, len(served))
        refused = Counter(request["status"] for request in requests if request["status"] != 200)
        others = ", ".join(f"{status}: {count}" for status, count in refused.most_common())
        row(title, len(served), f"{size:.0f}", quantile(times, 0.5), quantile(times, 0.99), others)


def print_epoch(plan: Json, waits: list[Wait], typical_judging_ms: float) -> list[str]:
    """Returns its row of the overview."""
    epoch, view = waits[0].epoch, waits[0].served["view"]
    loads = ", ".join(loads_of(plan, epoch)) or "calm"
    end = quantile((wait.ends for wait in waits), 0.9)
    verdicts = len({wait.served["verdict"] for wait in waits})
    print(f"\n## Epoch {epoch}: {loads}\n\n{len(waits)} machines served {verdicts} verdict, of view {view}.")
    print(f"{sum('fetched' in wait.steps for wait in waits)} were seen to serve a client its hourly file.")
    limit = limit_of(plan, waits, typical_judging_ms)
    late = last_tenth(waits, end, typical_judging_ms)
    print_limit(limit, waits)
    print_phases(waits, end)
    print_tail(late)
    up = [wait for wait in waits if not wait.was_down]
    return [
        f"{epoch}: {loads}",
        str(view),
        seconds(sum(limit.values())),
        *(seconds(quantile((wait.ends for wait in up), share)) for share in (0.5, 0.9, 0.99, 1)),
        *use_cells(mean_of([wait.until(end) for wait in up], len(up)))[1:],
        ", ".join(f"{cause} {len(group)}" for cause, group in sorted(late.items(), key=lambda each: -len(each[1]))),
    ]


def main() -> None:
    plan = json.loads(Path(sys.argv[1]).read_text())
    machines = [Machine.read(file) for file in sorted(Path(sys.argv[2]).rglob("node-*.json"))]
    if not any(machine.readings for machine in machines):
        sys.exit(f"{sys.argv[2]} holds no time sheets: plan the run with --time-sheets, and unpack its archives")
    closes = {}
    judgings = [ms for ms in map(judging_ms, machines) if ms]
    typical_judging_ms = median(judgings or [0])
    print(f"{plan['relays']} relays, {plan['seats']} seats, and records of {len(machines)} machines.")
    spread = ", ".join(seconds(quantile(judgings, share)) for share in (0, 0.5, 0.9, 1))
    print(f"Processor seconds for one judging, on the fastest, the median, the 90% and the slowest: {spread}.")
    overview = []
    for place in range(1, plan["epochs"] + 1):
        waits = [Wait(machine, place) for machine in machines if place < len(machine.record["epochs"])]
        if not waits or not waits[0].served["complete"]:
            continue  # It has no hourly file to wait for.
        closes[waits[0].epoch] = waits[0].close
        overview.append(print_epoch(plan, waits, typical_judging_ms))
    print("\n## All epochs\n\nTimes are of the machines that stayed up, and shares of their time up to the 90%.")
    heading("Epoch", "View", "Limit", "Half", "90%", "99%", "Last", *(f"{use} %" for use in USES), "The last tenth")
    for cells in overview:
        row(*cells)
    print("\n## Requests")
    print_requests(machines, closes)


if __name__ == "__main__":
    main()
