"""What must hold of every generated job.

1. It has the unaudited job's bits.
2. It survives a kill, and ends as the documents say.
3. It is proved from step 0, and again from a clean copy, with no suspect.
4. A fault that no alarm sees gets it withdrawn from the right step.
"""

import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.generated.options import Options
from tests.generated.run import Launch, Run
from tests.support.service import GO_ON, Service


@dataclass
class Outcome:
    """What a job that broke no promise may still have met."""

    #: Why proofs were refused in the end.
    refusals: list[str] = field(default_factory=list)
    #: The documented ways in which it went otherwise than an unbroken job's single proof.
    detours: set[str] = field(default_factory=set)


class Story:
    def __init__(self, root: Path, service: Service, options: Options) -> None:
        self._root, self._service, self._options = root, service, options
        self._draws, self._outcome = random.Random(options["seed"]), Outcome()

    def check(self) -> Outcome:
        """Raises AssertionError if a promise is broken."""
        self._unbroken = self._run("unaudited").launch(audited=False)
        assert not self._unbroken.error, f"the unaudited job fails: {self._unbroken.error}"
        run, kill = self._run("healthy"), self._draws.randint(1, max(self._unbroken.bits) - 1)
        restarted = self._survives_a_kill(run, kill)
        last = max(run.saves())
        self._is_proved(run, restarted)
        # A start's first step is sampled, so a fault there is seen.
        if self._draws.random() < 0.5 and min(restarted.bits) < last:
            self._withdraws(self._draws.randint(min(restarted.bits) + 1, last), kill)
        else:
            self._withdraws(self._draws.randint(3, last))
        return self._outcome

    def _run(self, name: str) -> Run:
        return Run(self._root / name, self._service, self._options)

    def _withdraws(self, fault: int, kill: int = 0) -> None:
        run = self._run("faulty")
        how = {"REPLAYAUDIT_HOST": "f{rank}", "REPLAYAUDIT_REPLAY_SHARE": "0"}
        if kill:
            assert run.launch(KILL_AFTER=str(kill), **how).error == "killed"
            self._restart(run, *max(run.saves().items()), flip_step=fault, **how)
        else:
            error = run.launch(flip_step=fault, **how).error
            assert not error, f"the job with an unseen fault ends with {error}"
        saves = run.saves()
        good, bad = {s for s in saves if s < fault}, {s for s in saves if s >= fault}
        assert len(saves) > 1 and bad, f"too few checkpoints are on offer: {run.checkpoints()}"
        if good and self._draws.random() < 0.5:
            self._prove(run, max(good))
        ends = run.verify(saves[self._draws.choice(sorted(bad))])
        seen = f"after a fault in step {fault}, and {ends}"
        assert bad.isdisjoint(run.copies()), f"a wrong checkpoint is clean {seen}"
        spoiled = {each["step"] for each in run.checkpoints() if each["step"] >= fault}
        assert run.withdrawn() == spoiled, f"{run.withdrawn()} of {set(saves)} are withdrawn {seen}"
        assert not any(each.startswith("crashed") for each in ends), f"a verifier crashed {seen}"
        assert run.suspects() == ["f1/cpu1"], f"{run.suspects()} are suspects {seen}"

    def _survives_a_kill(self, run: Run, kill: int) -> Launch:
        first = run.launch(KILL_AFTER=str(kill))
        assert first.error == "killed", f"the healthy job ends with {first.error}"
        assert not first.first_difference(self._unbroken), "the audit changes the bits"
        newest, path = max(run.saves().items())
        second = self._restart(run, newest, path)
        if not self._is_unbroken(second) and not self._may_lose_its_position():
            # `Trainer` itself may skip or repeat a draw, as that of an evaluation.
            assert self._options["kind"] == "trainer", "a restart has other bits"
            self._outcome.detours.add("a restart has other bits, as it has without the audit")
            plain = self._run("unaudited-restart")
            plain.launch(audited=False, KILL_AFTER=str(kill))
            self._restarts_alike(second, plain.launch(audited=False))
        return second

    def _restarts_alike(self, audited: Launch, plain: Launch) -> None:
        """Only the audit keeps DDP's order of sums, which matters to more than two ranks."""
        assert audited.draws == plain.draws, "the audit changes a restart's random numbers"
        step = audited.first_difference(self._unbroken)
        has_other_draws = step and audited.draws[step] != self._unbroken.draws.get(step)
        is_explained = self._options["ranks"] > 2 and has_other_draws
        assert audited == plain or is_explained, "the audit changes a restart's bits"

    def _is_unbroken(self, launch: Launch) -> bool:
        as_long = max(launch.bits) == max(self._unbroken.bits)
        return as_long and not launch.first_difference(self._unbroken)

    def _restart(self, run: Run, step: int, path: str, **env: Any) -> Launch:
        """Does as a refusal says, where the documents foretell one."""
        env = GO_ON | env
        launch = run.launch(**env)
        ways_on = {"REPLAYAUDIT_RESUME": path, "REPLAYAUDIT_CHECK_DATA": "0"}
        for variable, value in ways_on.items() if self._may_lose_its_position() else ():
            if variable in launch.error:
                self._outcome.detours.add(f"a restart of {self._options['kind']} needs {variable}")
                launch = run.launch(**(env := env | {variable: value}))
        assert not launch.error, f"a restart from {path} ends with {launch.error}"
        assert min(launch.bits) == step + 1, f"a restart from {path} takes steps {[*launch.bits]}"
        return launch

    def _may_lose_its_position(self) -> bool:
        """Lightning may, before the end of an epoch's last validation."""
        options = self._options
        if options["kind"] != "lightning":
            return False
        if "steps" in options["save"]:
            return True
        return options["evaluate"] == "twice an epoch" and options["save"] != "epoch's end"

    def _is_proved(self, run: Run, restarted: Launch) -> None:
        *earlier, last = sorted(run.saves())
        early = self._draws.choice(earlier)
        if self._prove(run, early) and self._prove(run, last):
            copy = run.copies()[early]
            heir = self._restart(run, early, copy, REPLAYAUDIT_RESUME=copy)
            if early + 1 == min(restarted.bits):
                assert heir == restarted, "the clean copy leads elsewhere than its original"
            elif self._options["kind"] == "loop":
                assert self._is_unbroken(heir), "a restart from a clean copy has other bits"

    def _prove(self, run: Run, step: int) -> bool:
        ends = run.verify(run.saves()[step])
        seen = f"after a proof of step {step}: {ends}"
        assert not run.withdrawn(), f"steps {run.withdrawn()} are withdrawn {seen}"
        assert not run.suspects(), f"healthy chips {run.suspects()} are suspects {seen}"
        if ends[-1]:
            assert not ends[-1].startswith("crashed"), f"the verifier has crashed {seen}"
            self._outcome.refusals.append(ends[-1])
            return False
        assert step in run.copies(), f"there is no clean copy {seen}"
        if any("are withdrawn" in each for each in ends):
            self._outcome.detours.add("a first try withdraws, and a later one gives back")
        elif len(ends) > 1:
            self._outcome.detours.add("a proof takes several tries, and none withdraws")
        return True
