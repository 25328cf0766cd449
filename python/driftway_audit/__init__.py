"""Relays that are where they say, by Driftway Audit's verdicts, without trusting the server that answers.

    with Follower("checkpoint.bin") as follower:
        follower.wait()
        relay = follower.snapshot().choose(country=["IS", "CH"], not_in="@five-eyes").pick()

Every check and every choice is the C library's. This package only converts values.
"""

import atexit
import ctypes
import enum
import math
import os
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any, Literal, TypeVar, overload

from . import _library

__all__ = ["Choice", "Code", "DriftwayError", "Follower", "Relay", "Router", "Snapshot"]

_BETWEEN_SIGNAL_CHECKS_S = 0.2  # Python handles Ctrl-C only between calls into C.
_Self = TypeVar("_Self")


class Code(enum.IntEnum):
    """Why a call failed. driftway_audit.h describes each."""

    FAILED = 1
    TOO_FEW_RELAYS = 2
    BAD_ARGUMENT = 3
    BAD_FILE = 4
    CHECKPOINT_TOO_OLD = 5
    NO_VERDICT = 6
    EXPIRED = 7
    WRONG_CLOCK = 8
    CANCELLED = 9
    OUT_OF_MEMORY = 10
    TIMED_OUT = 11


class DriftwayError(Exception):
    def __init__(self, code: Code, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return str(self.args[1])


@dataclass(frozen=True, slots=True)
class Router:
    """A relay as a Tor consensus has it."""

    fingerprint: str
    nickname: str
    flags: tuple[str, ...]
    bandwidth: int  # Its weight, which is about kilobytes a second.


@dataclass(frozen=True, slots=True)
class Relay:
    """One row of the verdict. Its score and estimated position are None without `diagnostics`."""

    id: str
    addresses: tuple[str, ...]
    country: str  # As claimed.
    status: str  # Only "verified" is acceptance.
    reason: str
    possible_countries: tuple[str, ...]  # Empty if the evidence rules out none.
    verified_since_epoch: int | None
    margin: int
    within_km: int  # 20015 if nothing is proven, and 0 unless verified.
    basis: str
    router: Router | None  # None without a `consensus`.
    score: float | None
    latitude: float | None
    longitude: float | None
    radius_km: float | None
    weight: float = 1.0  # The chosen relays of one IPv4 /24 or IPv6 /48 have at most 1 in all.


class _Owner:
    """It frees a handle when it goes, so a second object must never hold that handle."""

    def __copy__(self: _Self) -> _Self:
        return self

    def __deepcopy__(self: _Self, _: object) -> _Self:
        return self


class Choice(_Owner, Sequence[Relay]):
    """The relays that passed a filter, in the order of their ids. It is never empty."""

    account: str  # What each filter removed, in words.
    expired_for: timedelta  # When it was chosen. Always zero without `allow_expired`.
    restarted_at_epoch: int | None  # The first after the last restart of the network that the follower has seen.

    def __init__(self, handle: "ctypes._Pointer[_library.Choice]") -> None:
        self._handle = _freed_with(self, _library.choice_free, handle)
        self.account = handle.contents.account.decode()
        self.expired_for = timedelta(seconds=handle.contents.expired_for)
        restarted = handle.contents.restarted_at_epoch
        self.restarted_at_epoch = None if restarted < 0 else restarted

    def pick(self, entropy: bytes | None = None) -> Relay:
        """One relay, drawn by weight, so that many on one machine count as one. Only tests give the 32 random bytes."""
        if entropy is not None and len(entropy) != _library.ENTROPY_BYTES:
            raise DriftwayError(Code.BAD_ARGUMENT, f"the entropy must be {_library.ENTROPY_BYTES} bytes")
        return self._at(_library.pick(self._handle, entropy or os.urandom(_library.ENTROPY_BYTES)))

    def __len__(self) -> int:
        return int(self._handle.contents.count)

    def __iter__(self) -> Iterator[Relay]:
        return map(self._at, range(len(self)))

    @overload
    def __getitem__(self, index: int) -> Relay: ...
    @overload
    def __getitem__(self, index: slice) -> list[Relay]: ...
    def __getitem__(self, index: int | slice) -> Relay | list[Relay]:
        places = range(len(self))[index]
        return [self[place] for place in places] if isinstance(places, range) else self._at(places)

    def _at(self, place: int) -> Relay:
        relay = _library.relay_at(self._handle, place)
        if not relay:
            raise DriftwayError(Code.OUT_OF_MEMORY, "out of memory")
        try:
            return _relay_of(relay.contents)
        finally:
            _library.relay_free(relay)


class Snapshot(_Owner):
    """One checked verdict. It never changes, so threads may share it."""

    epoch: int
    closed_at: datetime
    successor_due: datetime  # From then on a later verdict may exist.
    valid_until: datetime
    enrolled: int
    directory_size: int

    def __init__(self, handle: "ctypes._Pointer[_library.Snapshot]") -> None:
        self._handle = _freed_with(self, _library.snapshot_free, handle)
        summary = handle.contents.summary
        self.epoch, self.enrolled, self.directory_size = summary.epoch, summary.enrolled, summary.directory_size
        times = (summary.closed_at, handle.contents.successor_due, summary.valid_until)
        self.closed_at, self.successor_due, self.valid_until = (datetime.fromtimestamp(t, timezone.utc) for t in times)

    def choose(
        self,
        *,
        country: str | Iterable[str] | None = None,
        not_in: str | Iterable[str] | None = None,
        least_basis: str | None = None,
        least_margin: int | None = None,
        least_count: int | None = None,
        any_evidence: bool = False,
        all: bool = False,
        groups: str | os.PathLike[str] | None = None,
        consensus: str | os.PathLike[str] | None = None,
        hop: Literal["entry", "middle", "exit"] | None = None,
        flags: str | Iterable[str] | None = None,
        least_bandwidth: int | None = None,
    ) -> Choice:
        """The filters are those of `driftway-audit fetch`. A country is a code such as "IS", or a group such as "@eu".

        Each call reads the files `groups` and `consensus` again.

        Raises TOO_FEW_RELAYS, naming the filter, if no relay passes, and EXPIRED if the verdict has expired meanwhile.
        """
        settings = _settings(
            ("country", _joined(country)),
            ("not_in", _joined(not_in)),
            ("least_basis", least_basis),
            ("least_margin", least_margin),
            ("least_count", least_count),
            ("any_evidence", any_evidence),
            ("all", all),
            ("groups", groups),
            ("consensus", consensus),
            ("hop", hop),
            ("flags", _joined(flags)),
            ("least_bandwidth", least_bandwidth),
        )
        handle = ctypes.POINTER(_library.Choice)()
        _check(_library.choose(self._handle, settings, len(settings), ctypes.byref(handle)))
        return Choice(handle)


class Follower(_Owner):
    """Keeps the verdict fresh on a thread of its own. Any thread may use it, but not the child of a fork.

    The arguments are the options of `driftway-audit fetch`, and `sources` is its `--from`.
    """

    def __init__(
        self,
        checkpoint: str | os.PathLike[str] | None = None,
        *,
        state: str | os.PathLike[str] | None = None,
        no_state: bool = False,
        sources: str | Iterable[str] | None = None,
        proxy: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: int | None = None,
        diagnostics: bool = False,
        allow_expired: int | None = None,
    ) -> None:
        # An empty list goes on as an empty value, which is refused: it must not come to mean any mirror at all.
        named = [] if sources is None else [sources] if isinstance(sources, str) else list(sources) or [""]
        settings = _settings(
            ("checkpoint", checkpoint),
            ("state", state),
            ("no_state", no_state),
            *(("from", source) for source in named),
            ("proxy", proxy),
            ("ca_file", ca_file),
            ("timeout", timeout),
            ("diagnostics", diagnostics),
            ("allow_expired", allow_expired),
        )
        handle = ctypes.c_void_p()
        _check(_library.follow(settings, len(settings), None, None, ctypes.byref(handle)))
        self._handle = _freed_with(self, _library.follower_free, handle)
        _followers.add(self)

    def snapshot(self) -> Snapshot:
        """The newest verdict, without waiting. Raises, and says why, if there is no valid one."""
        handle = ctypes.POINTER(_library.Snapshot)()
        _check(_library.take_snapshot(self._handle, ctypes.byref(handle)))
        return Snapshot(handle)

    def wait(self, seen: int = 0, timeout: float = math.inf) -> int:
        """Waits until the first refresh has ended, well or not, or raises TIMED_OUT after `timeout` seconds.

        Given what it last returned, it waits until another refresh has ended or the verdict has expired.
        """
        deadline, changes = time.monotonic() + timeout, ctypes.c_uint64(seen)
        while True:
            pause = max(0.0, min(deadline - time.monotonic(), _BETWEEN_SIGNAL_CHECKS_S))
            code = _library.wait(self._handle, ctypes.byref(changes), math.ceil(pause * 1000))
            if code != Code.TIMED_OUT or pause == 0:
                _check(code)
                return changes.value

    def check_refresh(self) -> None:
        """Raises if the last refresh failed, or found no current verdict. The verdict held may still be valid."""
        _check(_library.check_refresh(self._handle))

    def cancel(self) -> None:
        """Breaks off any download and ends the thread. `wait` raises CANCELLED from then on."""
        _library.cancel(self._handle)

    def __enter__(self) -> "Follower":
        return self

    def __exit__(self, *_: object) -> None:
        self.cancel()


_followers: "weakref.WeakSet[Follower]" = weakref.WeakSet()


@atexit.register
def _cancel_followers() -> None:
    for follower in list(_followers):
        follower.cancel()


def _freed_with(owner: _Owner, free: Callable[[Any], object], handle: Any) -> Any:
    # Not at exit, when a daemon thread may still be using it.
    weakref.finalize(owner, free, handle).atexit = False  # type: ignore[misc]
    return handle


def _check(code: int) -> None:
    if code != 0:
        raise DriftwayError(Code(code), _library.last_error().decode(errors="replace"))


def _joined(words: str | Iterable[str] | None) -> str | None:
    return words if words is None or isinstance(words, str) else ",".join(words)


def _settings(*given: tuple[str, str | int | os.PathLike[str] | None]) -> "ctypes.Array[_library.Setting]":
    settings = []
    for name, value in given:
        if value is None:
            continue
        text = os.fsencode(str(int(value)) if isinstance(value, int) else value)
        if b"\0" in text:  # C would read only what comes before it.
            raise DriftwayError(Code.BAD_ARGUMENT, f"{name} has a null character")
        settings.append(_library.Setting(name.encode(), text))
    return (_library.Setting * len(settings))(*settings)


def _router_of(router: _library.Router) -> Router | None:
    if router.fingerprint is None:
        return None
    flags = tuple(router.flags.decode().split(","))
    return Router(router.fingerprint.decode(), router.nickname.decode(), flags, router.bandwidth)


def _relay_of(relay: _library.Relay) -> Relay:
    since, estimates = relay.verified_since_epoch, (relay.score, relay.latitude, relay.longitude, relay.radius_km)
    score, latitude, longitude, radius_km = (None if math.isnan(each) else each for each in estimates)
    return Relay(
        relay.id.decode(),
        tuple(relay.addresses.decode().split()),
        relay.country.decode(),
        relay.status.decode(),
        relay.reason.decode(),
        tuple(relay.possible_countries.decode().replace(",", " ").split()),
        None if since < 0 else since,
        relay.margin,
        relay.within_km,
        relay.basis.decode(),
        _router_of(relay.router),
        score,
        latitude,
        longitude,
        radius_km,
        relay.weight,
    )
