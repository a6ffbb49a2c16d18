"""The line that a job prints in its first step, and the one that it prints as it ends."""

from replayaudit.evidence_pb2 import Grade
from replayaudit.group.world import World
from replayaudit.torch.screen.coverage import Coverage
from replayaudit.torch.settings import TorchSettings
from replayaudit.torch.stopping import run_argument

#: The accused chip's host, and two witnesses.
_HOSTS_TO_NAME = 3


def opening(world: World, settings: TorchSettings, coverage: Coverage) -> str:
    """Says that the audit is on, what it covers and what it may cost."""
    hosts, log = world.roster.host_count, world.spool.log_state
    budget = f"a budget of {100 * settings.budget:.3g}%" if settings.budget else "no budget"
    parts = [
        f"replayaudit: auditing {settings.run} from step {world.lineage.step}, "
        f"with {_count(world.group.size, 'chip')} on {_count(hosts, 'host')}",
        f"It checks {coverage.checked:.0%} of the matrix products, with {budget}",
    ]
    if hosts < _HOSTS_TO_NAME:
        parts.append("Naming a chip takes three hosts")
    if log:
        parts.append(f"The replay log is {f'on: {log.size}' if log.on else f'off: {log.reason}'}")
    if settings.embedded and not settings.service:
        parts.append("No service is set, so the job has its own")
    return ". ".join([*parts, f"To ask: replayaudit status {run_argument(settings)}"])


def closing(world: World, settings: TorchSettings, coverage: Coverage) -> str:
    """Gives the job's own view of its last state. The service's may be worse."""
    lineage, budget = world.lineage, world.lineage.budget
    cost = f"cost {budget.cost:.1%}" if budget.cost else "was too short to time its cost"
    checks = f"checked {coverage.checked:.0%} of the last step's matrix products"
    faulty = len(set(lineage.convicted) & world.roster.rank_of.keys())
    found = f", and found {_count(faulty, 'faulty chip')}" * bool(faulty)
    return (
        f"replayaudit: the audit ended at step {lineage.step}, graded {Grade.Name(lineage.grade)} "
        f"by the job{found}. It {checks}, and {cost}. For the service's word, and what the checks "
        f"do not see: replayaudit status --details {run_argument(settings)}"
    )


def _count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'s' * (number != 1)}"
