"""The ways in which a call can fail."""

from .types import Obstacles, Problem


class AirpactError(Exception):
    """The base of this package's errors."""


class ApiError(AirpactError):
    """A node has turned the call down."""

    def __init__(self, status: int, problem: Problem, request_id: str | None) -> None:
        super().__init__(f"{problem.message} ({status} {problem.code})")
        self.status = status
        self.code = problem.code
        self.field = problem.field
        """The input at fault, as in "volumes[3].polygon"."""
        self.place_held = bool(problem.place_held)
        """A refused position report keeps others out of the drone's place all the same."""
        self.request_id = request_id
        """Lets the provider find the request in its log."""


class Refused(ApiError):
    """A 409. `obstacles` has all that blocks the plan, unless it has a `next`. A flight's old plan stays in force."""

    def __init__(self, problem: Problem, request_id: str | None, obstacles: Obstacles) -> None:
        super().__init__(409, problem, request_id)
        self.obstacles = obstacles


class OutcomeUnknown(AirpactError):
    """A write may have taken effect, and no node has said whether it did. The client's `repeat` finds out."""


class Unreachable(AirpactError):
    """No node answered, and nothing has changed."""
