"""Client of echomem, a shared memory that tells fresh corroboration from echoes."""

from .client import Client
from .errors import EchomemError, Problem, Unreachable
from .models import (
    AgentUsage,
    ChangedVerdict,
    Claim,
    Comparison,
    Evidence,
    Explanation,
    FeedEvent,
    Finding,
    Kind,
    Member,
    NodeStatus,
    Policy,
    Relation,
    Request,
    Roots,
    SharedEvidence,
    Status,
    Testimony,
    Uncounted,
    View,
    Witness,
)
from .pages import Pages
from .stream import Stream

__all__ = [
    "AgentUsage",
    "ChangedVerdict",
    "Claim",
    "Client",
    "Comparison",
    "EchomemError",
    "Evidence",
    "Explanation",
    "FeedEvent",
    "Finding",
    "Kind",
    "Member",
    "NodeStatus",
    "Pages",
    "Policy",
    "Problem",
    "Relation",
    "Request",
    "Roots",
    "SharedEvidence",
    "Status",
    "Stream",
    "Testimony",
    "Uncounted",
    "Unreachable",
    "View",
    "Witness",
]
