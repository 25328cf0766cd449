"""driftway_audit.h, for ctypes."""

import ctypes
from ctypes import POINTER, c_char_p, c_double, c_int, c_int64, c_size_t, c_uint16, c_uint32, c_uint64, c_void_p
from pathlib import Path


class Setting(ctypes.Structure):
    _fields_ = [("name", c_char_p), ("value", c_char_p)]


class Router(ctypes.Structure):
    _fields_ = [*((name, c_char_p) for name in ("fingerprint", "nickname", "flags")), ("bandwidth", c_uint32)]


class Relay(ctypes.Structure):
    _fields_ = [
        *((name, c_char_p) for name in ("id", "addresses", "country", "status", "reason", "possible_countries")),
        *((name, c_double) for name in ("score", "latitude", "longitude", "radius_km")),
        ("verified_since_epoch", c_int64),
        ("margin", c_uint16),
        ("within_km", c_uint16),
        ("basis", c_char_p),
        ("router", Router),
        *((name, c_double) for name in ("weight", "claimed_latitude", "claimed_longitude")),
    ]


class Summary(ctypes.Structure):
    _fields_ = [
        ("epoch", c_uint32),
        ("closed_at", c_int64),
        ("valid_until", c_int64),
        ("enrolled", c_uint32),
        ("directory_size", c_uint32),
    ]


class Snapshot(ctypes.Structure):
    _fields_ = [("summary", Summary), ("successor_due", c_int64)]


class Choice(ctypes.Structure):
    _fields_ = [
        ("count", c_size_t),
        ("account", c_char_p),
        ("summary", Summary),
        *((name, c_int64) for name in ("successor_due", "expired_for", "restarted_at_epoch")),
    ]


ENTROPY_BYTES = 32

_loaded = ctypes.CDLL(str(Path(__file__).with_name("libdriftway-audit.so")))


def _function(name: str, result: type | None, *arguments: type) -> "ctypes._NamedFuncPointer":
    function = _loaded[f"driftway_{name}"]
    function.restype, function.argtypes = result, arguments
    return function


last_error = _function("last_error", c_char_p)
follow = _function("follow", c_int, POINTER(Setting), c_size_t, c_void_p, c_void_p, POINTER(c_void_p))
cancel = _function("cancel", None, c_void_p)
follower_free = _function("follower_free", None, c_void_p)
wait = _function("wait", c_int, c_void_p, POINTER(c_uint64), c_int64)
check_refresh = _function("check_refresh", c_int, c_void_p)
take_snapshot = _function("take_snapshot", c_int, c_void_p, POINTER(POINTER(Snapshot)))
snapshot_free = _function("snapshot_free", None, POINTER(Snapshot))
choose = _function("choose", c_int, POINTER(Snapshot), POINTER(Setting), c_size_t, POINTER(POINTER(Choice)))
choice_free = _function("choice_free", None, POINTER(Choice))
pick = _function("pick", c_size_t, POINTER(Choice), c_char_p)
relay_at = _function("relay_at", POINTER(Relay), POINTER(Choice), c_size_t)
relay_free = _function("relay_free", None, POINTER(Relay))
