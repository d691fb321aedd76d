"""Client of echomem, a shared memory that tells fresh corroboration from echoes."""

from .client import Client
from .errors import EchomemError, Problem, Unreachable
from .models import (
    Claim,
    Comparison,
    Evidence,
    Explanation,
    FeedEvent,
    Finding,
    Kind,
    NodeStatus,
    Relation,
    Request,
    Roots,
    SharedEvidence,
    Status,
    Testimony,
    View,
    Witness,
)
from .stream import Stream

__all__ = [
    "Claim",
    "Client",
    "Comparison",
    "EchomemError",
    "Evidence",
    "Explanation",
    "FeedEvent",
    "Finding",
    "Kind",
    "NodeStatus",
    "Problem",
    "Relation",
    "Request",
    "Roots",
    "SharedEvidence",
    "Status",
    "Stream",
    "Testimony",
    "Unreachable",
    "View",
    "Witness",
]
