"""The labs that are run, and the faults that each suffers."""

from dataclasses import dataclass

AT_LEAST, GRACE, KEPT_CLAIMS, KEPT_IN_ALL, KEEP_COUNT, WITNESSES = 12, 6, 1500, 7000, 2, 3
POLICY = (
    *(f"--claims={KEPT_CLAIMS}", f"--at-least={AT_LEAST}s", f"--grace={GRACE}s"),
    *(f"--keep-count={KEEP_COUNT}", "--step=2s", "--yes"),
)
TOTAL = (*POLICY, f"--total={KEPT_IN_ALL}", f"--witnesses={WITNESSES}")
COMMON = ("kill", "pause", "split", "one_way", "flap")


@dataclass(frozen=True)
class Scenario:
    faults: tuple[str, ...]  # methods of Faults, each inflicted once before any is again
    nodes: int = 5
    ephemeral: int = 0
    zones: bool = False
    policy: tuple[str, ...] = ()
    backups: bool = False
    late_loss: bool = False  # its only lost disk comes last, when old pending claims have crossed many drops
    void_every: int = 15  # seconds
    batched: int = 100  # claims a second in batches, beside the single ones

    @property
    def wrong_clocks(self) -> bool:
        return any("clocks" in fault for fault in self.faults)


SCENARIOS = {
    "power": Scenario((*COMMON, "power_cut", "blackout", "lone_power_cut", "lose_disk", "old_disk")),
    "clocks": Scenario((*COMMON, "step_clocks", "step_clocks", "lose_disk")),
    "zones": Scenario((*COMMON, "lose_zone", "lose_zone", "vanish"), nodes=6, ephemeral=2, zones=True),
    "damage": Scenario(("starve", "long_split", "damage", "damage", "damage", "lose_index"), batched=600),
    "backups": Scenario((*COMMON, "power_cut", "damage"), nodes=3, backups=True),
    "expiry": Scenario((*COMMON, "long_split", "outage", "lose_disk", "lose_index"), policy=POLICY),
    "voids": Scenario((*COMMON, "outage"), nodes=3, policy=POLICY, void_every=2, late_loss=True),
    "total": Scenario(
        (*COMMON, "long_split", "outage", "power_cut", "blackout"), policy=TOTAL, backups=True, late_loss=True
    ),
    "returns": Scenario(
        ("kill", "long_split", "old_disk", "outage", "restore", "restore"), policy=TOTAL, backups=True
    ),
    "everything": Scenario(
        (*COMMON, "step_two_clocks", "lose_zone", "vanish", "damage", "long_split"),
        nodes=6,
        ephemeral=1,
        zones=True,
        policy=(*TOTAL, "--reach"),
        backups=True,
    ),
}
