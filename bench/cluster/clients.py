"""One machine's share of a network's clients, during a planned run. It prints a JSON line for each answer.

Usage: clients.py PLAN INDEX REQUESTS_A_SECOND

Clients come at random times, and each asks a random mirror for one refresh file. After each close this also asks the
machine's own mirror for the new hourly file until it has it, which is when the wait ends for a client.
"""

import asyncio
import json
import random
import sys
import time
from pathlib import Path

SHARE_BY_STEP = {"1": 40, "3": 15, "7": 20, "26": 20, "180": 4, "new": 1}  # As in docs/performance.md.
BETWEEN_LOOKS_S = 0.05
PATIENCE_S = 10
LONGEST_WAIT_S = 20
NO_ANSWER = 0


class Clients:
    def __init__(self, plan_file: Path, index: int) -> None:
        plan = json.loads(plan_file.read_text())
        self.addresses: list[str] = plan["addresses"]
        self.own = self.addresses[index]
        self.port: int = plan["first_port"] + 1
        self.deadline_s: int = plan["deadline_seconds"]
        self.closes: list[float] = [
            plan["first_close_ms"] / 1000 + epoch * plan["epoch_seconds"] for epoch in range(plan["epochs"] + 1)
        ]
        self.dice = random.Random(index)

    async def get(self, address: str, path: str) -> tuple[int, int]:
        """Returns the status and the bytes."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                reader, writer = await asyncio.open_connection(address, self.port)
                try:
                    writer.write(f"GET {path} HTTP/1.1\r\nHost: mirror\r\nConnection: close\r\n\r\n".encode())
                    answer = await reader.read()
                finally:
                    writer.close()
            return int(answer.split(b" ", 2)[1]), len(answer)
        except (OSError, IndexError):
            return NO_ANSWER, 0

    async def visit(self) -> None:
        mirror = self.dice.randrange(len(self.addresses))
        (step,) = self.dice.choices(list(SHARE_BY_STEP), list(SHARE_BY_STEP.values()))
        began = time.time()
        status, size = await self.get(self.addresses[mirror], f"/v1/epochs/latest/refresh/{step}")
        took_ms = round(1000 * (time.time() - began))
        line = {"at": round(1000 * began), "mirror": mirror, "status": status, "kb": size // 1000, "ms": took_ms}
        print(json.dumps(line), flush=True)

    async def await_own_files(self) -> None:
        for epoch, close in list(enumerate(self.closes))[1:]:
            await asyncio.sleep(close - time.time())
            while time.time() < close + self.deadline_s:
                if (await self.get(self.own, f"/v1/epochs/{epoch}/refresh/1"))[0] == 200:
                    print(json.dumps({"at": round(1000 * time.time()), "fetched": epoch}), flush=True)
                    break
                await asyncio.sleep(BETWEEN_LOOKS_S)

    async def run(self, rate: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.await_own_files())
            await asyncio.sleep(self.closes[1] + LONGEST_WAIT_S - time.time())  # There is no verdict before.
            while time.time() < self.closes[-1] + LONGEST_WAIT_S:
                tasks.create_task(self.visit())
                await asyncio.sleep(self.dice.expovariate(rate))


if __name__ == "__main__":
    asyncio.run(Clients(Path(sys.argv[1]), int(sys.argv[2])).run(float(sys.argv[3])))
