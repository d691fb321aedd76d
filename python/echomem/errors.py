"""The ways in which a call fails."""

from collections.abc import Sequence

from .models import View


class EchomemError(Exception):
    """A call failed."""


class Unreachable(EchomemError):
    """No answer came from the node, so a publish may or may not have happened."""


class Problem(EchomemError):
    """The node refused, or a proxy answered in its place.

    `type` is a stable name for the kind of refusal, such as `urn:echomem:catching-up`, and empty if a proxy
    answered. `field` names the part of the request at fault, if one is. `reason` says why a node that answers
    503 cannot answer. `view` is what the refusal covers: a 404 from part of the lab proves little.
    """

    def __init__(
        self,
        status: int,
        detail: str,
        field: str = "",
        missing: Sequence[str] = (),
        retry_after: float = 0,
        *,
        type: str = "",
        reason: str = "",
        view: View | None = None,
    ) -> None:
        super().__init__(status, detail)
        self.type = type
        self.status = status
        self.detail = detail
        self.field = field
        self.missing = tuple(missing)
        self.retry_after = retry_after
        self.reason = reason
        self.view = view

    def __str__(self) -> str:
        return f"{self.detail} ({self.status})"

    @property
    def temporary(self) -> bool:
        """Whether retrying is safe: a refusal for load, state or space, or a proxy that lost the node."""
        return self.status in (429, 502, 503, 504, 507)
