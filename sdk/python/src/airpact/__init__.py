"""Client of Airpact, the network in which drone providers reserve airspace.

`Client` and `AsyncClient` have the same methods. `airpact.types` has what they take and return.
"""

from ._blocking import Client
from ._client import AsyncClient
from ._errors import AirpactError, ApiError, OutcomeUnknown, Refused, Unreachable

__all__ = ["AirpactError", "ApiError", "AsyncClient", "Client", "OutcomeUnknown", "Refused", "Unreachable"]
