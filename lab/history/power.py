"""SIGKILL leaves unsynced writes in the kernel's cache. A power cut drops them."""

import time

from cluster import Cluster
from disk import Disk


class Power:
    def __init__(self, cluster: Cluster) -> None:
        """Restarts every node on a disk of its own."""
        self.cluster = cluster
        cluster.kill(cluster.nodes)
        with cluster.fault("down", "moved to new disks", nodes=cluster.nodes):
            self.disks = [Disk(cluster.store(node)) for node in cluster.nodes]
        cluster.start(cluster.nodes, "--moved")

    def cut(self, note: str, nodes: list[int], for_s: float) -> None:
        cluster = self.cluster
        cluster.freeze(nodes)  # So that all stop at one moment, and none sees its disk fail.
        with cluster.fault("down", f"power cut {note}", nodes=nodes):
            for node in nodes:
                self.disks[node].cut_power()
            cluster.kill(nodes)
            time.sleep(for_s)
            for node in nodes:
                self.disks[node].restore_power()
        cluster.start(nodes)

    def await_leaders(self) -> tuple[float, list[int]]:
        """With the close of an epoch that all have just opened. A seat of the clients' is on no node."""

        def next_leaders() -> tuple[float, list[int]] | None:
            close = self.cluster.await_fresh_epoch().closes_at
            leaders = [node for node, status in enumerate(self.cluster.statuses()) if status.get("is_leader")]
            return (close, leaders) if leaders else None

        return self.cluster.wait_until("a leader on some node", next_leaders)
