"""Signs with a flight's pass, so that no rival is shown it. docs/reference/flights.md gives the format."""

import base64
import hashlib
import math
from datetime import UTC, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .types import PassReport, Position

# The first byte of a pass, and of what is shown in its place.
BEARER_PASS_FORMAT, SIGNING_PASS_FORMAT, SIGNED_FORMAT, SIGNED_SURFACE_FORMAT = b"\2", b"\3", b"\4", b"\5"
PASS_BYTES, PASS_ID_END = 49, 17
# The altitude of a drone that does not know it.
UNKNOWN_HEIGHT_M = -1000


def _round(n: float) -> int:
    """Rounds a half away from zero, which `round` does not."""
    return int(Decimal(n).to_integral_value(ROUND_HALF_UP))


def _is_above_ellipsoid(at: Position | PassReport) -> bool:
    return at.above in (None, "", "ellipsoid")


def _height_text(base: str, metres: float) -> str:
    return f"{base}{10 * _round(metres / 10)}"


def _above_sea(at: Position | PassReport) -> float | None:
    if at.above == "sea_level":
        return at.altitude_m
    if at.above == "takeoff" and at.takeoff_elevation_m is not None:
        return at.altitude_m + at.takeoff_elevation_m
    if at.above == "ground" and at.ground_elevation_m:
        return at.altitude_m + sum(at.ground_elevation_m) / 2
    return None


def _signed_height(at: Position | PassReport) -> str:
    """Converts the height as far as a sender can. It lacks the built-in sea level and the provider's tiles."""
    if _is_above_ellipsoid(at):
        return _height_text("", at.altitude_m)
    if at.altitude_m == UNKNOWN_HEIGHT_M:
        return "-"
    if at.above == "ground" and at.ground_m:
        return _height_text("e", at.altitude_m + sum(at.ground_m) / 2)
    above_sea = _above_sea(at)
    if above_sea is None:
        return "-"
    return _height_text("s", above_sea) if at.geoid_m is None else _height_text("e", above_sea + at.geoid_m)


def _signed_text(reservation: bytes, at: Position | PassReport, grid_m: int) -> bytes:
    dated = (at.time.astimezone(UTC) - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
    steps = [grid_m // 10 * _round(degrees * (100_000 // grid_m)) for degrees in at.point]
    height = _signed_height(at)
    words = [dated, at.status or "airborne", at.source or 0, math.ceil(at.accuracy_m or 0), grid_m, *steps, height]
    return " ".join(["airpact report 1", reservation.hex(), *map(str, words)]).encode()


def stand_in(flight_pass: str, at: Position | PassReport | None = None) -> str:
    """Returns the bearer token that stands in for a pass in a call, whose report is `at` if it has one.

    Only the flight's home says whether its pool takes signatures. A pass that is not marked so must be shown.
    """
    raw = base64.urlsafe_b64decode(flight_pass + "==")
    if len(raw) != PASS_BYTES or not raw.startswith(SIGNING_PASS_FORMAT):
        return flight_pass
    seed = hashlib.sha256(b"airpact pass key 1\n" + BEARER_PASS_FORMAT + raw[1:]).digest()
    key = Ed25519PrivateKey.from_private_bytes(seed)
    token = SIGNED_FORMAT if at is None or _is_above_ellipsoid(at) else SIGNED_SURFACE_FORMAT
    token += key.public_key().public_bytes_raw()
    if at is None:
        token += key.sign(f"airpact holder 1 {raw[1:PASS_ID_END].hex()}".encode())
    else:
        token += b"".join(key.sign(_signed_text(raw[1:PASS_ID_END], at, grid_m)) for grid_m in (100, 10))
        if not _is_above_ellipsoid(at):
            token += _signed_height(at).encode()
    return base64.urlsafe_b64encode(token).decode().rstrip("=")
