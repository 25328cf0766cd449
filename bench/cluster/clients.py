"""One machine's share of a network's clients, during a planned run. It prints a JSON line for each answer.

Usage: clients.py HOME INDEX REQUESTS_A_SECOND, where HOME is the folder that `driftway-lab prepare` made.

Clients come at random times, and each asks a random mirror for one refresh file. After each close this also asks the
machine's own mirror for the new hourly file until it has it, which is when the wait ends for a client.
Once the plan has lost machines for good, the mirrors that are left get all of the requests. It runs until it is killed.
"""

import asyncio
import itertools
import json
import math
import random
import sys
import time
from pathlib import Path

SHARE_BY_STEP = {"1": 40, "3": 15, "7": 20, "26": 20, "180": 4, "new": 1}  # As in docs/performance.md.
BETWEEN_LOOKS_S = 0.05
BETWEEN_SUMMARIES_S = 0.25
PATIENCE_S = 10
LONGEST_WAIT_S = 20
NO_ANSWER = 0


class Clients:
    def __init__(self, home: Path, index: int) -> None:
        plan, cast = (json.loads((home / name).read_text()) for name in ("plan.json", "cast.json"))
        self.addresses: list[str] = plan["addresses"]
        self.own = self.addresses[index]
        self.port: int = plan["first_port"] + 1
        self.deadline_s: int = plan["deadline_seconds"]
        first_close, length = plan["first_close_ms"] / 1000, plan["epoch_seconds"]
        self.first_verdict_by: float = first_close + length + LONGEST_WAIT_S
        loss = plan.get("loss")
        self.lost_at: float = first_close + loss["at"] * length if loss and not loss["back_after_seconds"] else math.inf
        self.survivors = [node for node, machine in enumerate(cast["nodes"]) if not machine["is_lost"]]
        self.dice = random.Random(index)

    async def get(self, address: str, path: str) -> tuple[int, bytes]:
        """Returns the status and the body."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                reader, writer = await asyncio.open_connection(address, self.port)
                try:
                    writer.write(f"GET {path} HTTP/1.1\r\nHost: mirror\r\nConnection: close\r\n\r\n".encode())
                    answer = await reader.read()
                finally:
                    writer.close()
            return int(answer.split(b" ", 2)[1]), answer.partition(b"\r\n\r\n")[2]
        except (OSError, IndexError):
            return NO_ANSWER, b""

    async def visit(self, mirror: int) -> None:
        (step,) = self.dice.choices(list(SHARE_BY_STEP), list(SHARE_BY_STEP.values()))
        began = time.time()
        status, body = await self.get(self.addresses[mirror], f"/v1/epochs/latest/refresh/{step}")
        took_ms = round(1000 * (time.time() - began))
        line = {"at": round(1000 * began), "mirror": mirror, "status": status, "kb": len(body) // 1000, "ms": took_ms}
        print(json.dumps(line), flush=True)

    async def close_of(self, epoch: int) -> float:
        """Waits until the own mirror has reached it. It is 0 if a restart has left the epoch out."""
        while (answer := await self.get(self.own, f"/v1/epochs/{epoch}"))[0] != 200:
            await asyncio.sleep(BETWEEN_SUMMARIES_S)
        return float(json.loads(answer[1])["closed_at_ms"] or 0) / 1000

    async def await_own_files(self) -> None:
        for epoch in itertools.count(1):
            close = await self.close_of(epoch)
            await asyncio.sleep(close - time.time())
            while time.time() < close + self.deadline_s:
                if (await self.get(self.own, f"/v1/epochs/{epoch}/refresh/1"))[0] == 200:
                    print(json.dumps({"at": round(1000 * time.time()), "fetched": epoch}), flush=True)
                    break
                await asyncio.sleep(BETWEEN_LOOKS_S)

    async def run(self, rate: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.await_own_files())
            await asyncio.sleep(self.first_verdict_by - time.time())
            while True:
                mirrors = self.survivors if time.time() > self.lost_at else range(len(self.addresses))
                tasks.create_task(self.visit(self.dice.choice(mirrors)))
                await asyncio.sleep(self.dice.expovariate(rate * len(self.addresses) / len(mirrors)))


if __name__ == "__main__":
    asyncio.run(Clients(Path(sys.argv[1]), int(sys.argv[2])).run(float(sys.argv[3])))
