"""The two ways in which a call fails."""

from collections.abc import Sequence


class EchomemError(Exception):
    """A call failed."""


class Unreachable(EchomemError):
    """No answer came from the node, so a publish may or may not have happened."""


class Problem(EchomemError):
    """The node refused. `field` names the part of the request at fault, if one is."""

    def __init__(
        self, status: int, detail: str, field: str = "", missing: Sequence[str] = (), retry_after: float = 0
    ) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail
        self.field = field
        self.missing = tuple(missing)
        self.retry_after = retry_after

    def __str__(self) -> str:
        return f"{self.detail} ({self.status})"

    @property
    def temporary(self) -> bool:
        """Whether the refusal was for load, state or space, after which retrying is safe."""
        return self.status in (429, 503, 507)
