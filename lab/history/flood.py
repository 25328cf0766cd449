"""A flood on a node's probe ports, made of the probes that it gets. Overhearing them needs root."""

import contextlib
import socket
import struct
import time

PACKETS_PER_SECOND = 20_000
COPIES = 20  # Of each kind, for one packet that was overheard.
ANSWER = 1  # In a probe's second byte.
IP_AND_UDP_HEADERS = struct.Struct("!12x4s6xH4x")  # The source's address, and the target's port.


def flood(source: str, target: str, for_s: float) -> None:
    with (
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as tap,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender,
    ):
        tap.bind((target, 0))
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)  # The least, so that what it holds is recent.
        sender.bind((source, 0))
        port, probe, due = 0, b"", time.time()
        end = due + for_s
        live_ports = set()  # A window's last questions go to the clients' relays, which have no socket to flood.
        while (due := due + 3 * COPIES / PACKETS_PER_SECOND) < end:
            time.sleep(max(due - time.time(), 0))
            with contextlib.suppress(BlockingIOError):
                while packet := tap.recv(2048, socket.MSG_DONTWAIT):
                    origin, to_port = IP_AND_UDP_HEADERS.unpack_from(packet)
                    heard = packet[IP_AND_UDP_HEADERS.size :]
                    if heard[1] == ANSWER:
                        live_ports.add(to_port)
                    if socket.inet_ntoa(origin) != source and to_port in live_ports:
                        port, probe = to_port, heard
            if probe:
                replay, forgery, junk = probe, probe[:-1] + bytes([probe[-1] ^ 1]), probe[:-1]
                for payload in [replay, forgery, junk] * COPIES:
                    sender.sendto(payload, (target, port))
