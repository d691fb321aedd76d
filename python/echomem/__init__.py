"""Client of echomem, a shared memory that tells fresh corroboration from echoes."""

from .client import Client
from .errors import EchomemError, Problem, Unreachable
from .models import (
    Claim,
    Comparison,
    Evidence,
    FeedEvent,
    Finding,
    Kind,
    NodeStatus,
    Relation,
    Request,
    Roots,
    Status,
    Witness,
)
from .stream import Stream

__all__ = [
    "Claim",
    "Client",
    "Comparison",
    "EchomemError",
    "Evidence",
    "FeedEvent",
    "Finding",
    "Kind",
    "NodeStatus",
    "Problem",
    "Relation",
    "Request",
    "Roots",
    "Status",
    "Stream",
    "Unreachable",
    "Witness",
]
