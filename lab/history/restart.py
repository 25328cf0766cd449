"""Restart: one command ends a stall within two epochs, and nothing else replaces a committee."""

import math

from faults import Conditions
from ledger import fetched_epoch

MOST_EPOCHS = 2


def check_restart(run: Conditions) -> None:
    history, ledger, expect = run.history, run.ledger, run.ledger.results.expect
    commands = history.of("restart")
    for first, record in ledger.restarts.items():
        asked = min(
            (each.sent for each in commands if record.hash.hex().encode() in history.bodies[each.body]),
            default=math.inf,
        )
        expect("Restart: only the maintainer's command starts one", asked < run.first_seen(first), f"epoch {first}")
        beyond = [epoch for epoch in ledger.statements if record.base + 1 < epoch < first]
        expect("No fork: a replaced committee seals at most one more epoch", not beyond, f"it sealed {beyond}")
    if not history.plan.get("loss", {}).get("restart_at"):
        return
    outcomes = [each.errors if each.status != 200 else "done" for each in commands]
    expect("Restart: one command is enough", outcomes == ["done"], f"the commands ended with {outcomes}")
    start = min(ledger.restarts, default=math.inf)
    for node in run.survivors() if commands else ():
        latest = (each for each in history.answers("latest") if each.node == node)
        served = min((each.got for each in latest if history.json(each)["epoch"] >= start), default=math.inf)
        epochs = (served - commands[0].sent) / run.length
        expect(
            "Restart: a verdict comes within two epochs of the command",
            epochs <= MOST_EPOCHS,
            f"node {node}: {epochs:.2f}",
        )
        ledger.results.figures["epochs from the restart's command to a verdict"].append(epochs)
        fetched = [fetched_epoch(each) for each in history.answers("fetch") if each.node == node]
        follows = fetched and fetched[0] < start <= fetched[-1]
        expect("Restart: a client follows it with its old state", follows, f"node {node} gave {fetched}")
