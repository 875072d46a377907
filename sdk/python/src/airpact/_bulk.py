"""Splits many drones' reports into requests, and sends again those that are turned away."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from ._calls import NEEDS_BASIS, worth_repeating
from ._errors import AirpactError, OutcomeUnknown
from .types import Problem, ReportResult

R = TypeVar("R")

MAX_REPORTS = 1000
# How often a report is sent while only it is turned away. Its drone will soon have a newer one.
REPORT_ROUNDS = 4


def is_turned_away(result: ReportResult) -> bool:
    """A report that was shed would have changed nothing, so its drone's next one will do."""
    return worth_repeating(result.status) and not (result.error and result.error.code == "shed")


async def in_bulk(
    given: Sequence[R],
    prepare: Callable[[R], Any],
    send: Callable[[list[Any]], Awaitable[list[ReportResult]]],
) -> list[ReportResult]:
    """A report that cannot be prepared or encoded is refused alone, as a node would, and costs the others nothing."""
    reports: dict[int, Any] = {}
    refused: dict[int, ReportResult] = {}
    results: dict[int, ReportResult] = {}
    for i, report in enumerate(given):
        try:
            json.dumps(prepared := prepare(report), allow_nan=False, ensure_ascii=False).encode()
            reports[i] = prepared
        except (ValueError, ArithmeticError, TypeError, AttributeError, LookupError) as error:
            refused[i] = ReportResult(status=400, error=Problem(code="invalid", message=str(error)))

    async def send_once(numbers: Sequence[int]) -> list[int]:
        results.update(zip(numbers, await send([reports[i] for i in numbers]), strict=True))
        return [i for i in numbers if results[i].status == NEEDS_BASIS or is_turned_away(results[i])]

    async def settle(numbers: Sequence[int]) -> None:
        again = await send_once(numbers)
        with suppress(AirpactError):  # Each keeps its last result.
            for _ in range(1, REPORT_ROUNDS):
                again = again and await send_once(again)

    sound = list(reports)
    parts = (settle(sound[first : first + MAX_REPORTS]) for first in range(0, len(sound), MAX_REPORTS))
    if errors := [error for error in await asyncio.gather(*parts, return_exceptions=True) if error]:
        if results or any(isinstance(error, OutcomeUnknown) for error in errors):
            raise OutcomeUnknown(f"some of the reports may have been taken: {errors[0]}") from errors[0]
        raise errors[0]
    return [refused.get(i) or results[i] for i in range(len(given))]
