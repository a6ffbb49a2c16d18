"""The stock script for Hugging Face's Trainer, with `fsdp=True`, under the launcher."""

from functools import partial

from tests.support.framework_jobs import EXAMPLES, Job, fault
from tests.support.once import computed_once
from tests.support.proofs import NAMED, prove_refuse_and_resume
from tests.support.service import DOUBTFUL, GO_ON


def shard_on_cpu():
    """Accelerate ignores `fsdp=True` without a GPU. This lets it take the path that a GPU would."""
    from accelerate import DistributedType
    from accelerate.state import AcceleratorState, PartialState

    make = AcceleratorState.__init__

    def made(state, *args, fsdp_plugin=None, **kwargs):
        if fsdp_plugin:
            PartialState._shared_state["distributed_type"] = DistributedType.MULTI_GPU
        make(state, *args, fsdp_plugin=fsdp_plugin, **kwargs)

    AcceleratorState.__init__ = made


def use_fsdp(config):
    """Returns a function that gives this rank's shards of the final weights, and the losses."""
    from transformers import Trainer, TrainingArguments

    shard_on_cpu()
    make, train, trainers = TrainingArguments.__init__, Trainer.train, []
    changes = {"fsdp": True, "fsdp_config": config, "save_total_limit": 2}
    TrainingArguments.__init__ = lambda self, **given: make(self, **given | changes)
    Trainer.train = lambda self, *args: (trainers.append(self), train(self, *args))[1]

    def outcome():
        shards = [each.to_local().tolist() for each in trainers[0].model.parameters()]
        return shards, [entry["loss"] for entry in trainers[0].state.log_history if "loss" in entry]

    return lambda: trainers and trainers[0].state.global_step == 12 and outcome()


class Sharded(Job):
    def __init__(self, root, service, **config):
        super().__init__(root, service, EXAMPLES / "trainer.py", partial(use_fsdp, config))
        self.output = root / "out"

    def errors(self, **how):
        endings = self.train(self.output, **how)
        if "REPLAYAUDIT_VERIFY" not in how:
            self.outcome = [each.seen for each in endings]
        return {each.error for each in endings}


@computed_once
def unaudited(tmp_path_factory):
    job = Sharded(tmp_path_factory.mktemp("unaudited"), None)
    assert job.errors(audited=False) == {""} and all(job.outcome)
    return job.outcome


def test_a_faulty_chip_is_named_and_a_restart_ends_on_the_fault_free_state(
    tmp_path, service, unaudited
):
    job = Sharded(tmp_path, service, state_dict_type="SHARDED_STATE_DICT")
    assert job.errors(faults=[fault(5)]) == NAMED
    assert job.named == [("h1/cpu1", 5)]
    assert job.grades == {"checkpoint-3": "screened", "checkpoint-4": "screened"}

    assert job.errors(REPLAYAUDIT_HOST="new{rank}", **DOUBTFUL, **GO_ON) == {""}
    assert job.grades["checkpoint-12"] == "screened"
    assert job.outcome == unaudited


def test_verify_refuses_what_the_alarms_missed_and_the_run_goes_on_from_clean(
    tmp_path, service, unaudited
):
    """Its checkpoints are gathered, which is the default."""
    job = Sharded(tmp_path, service)
    job.env |= GO_ON
    good, bad = job.output / "checkpoint-9", job.output / "checkpoint-12"
    prove_refuse_and_resume(job, job.errors, good, bad, flip_step=11, late=True)
    assert job.outcome == unaudited


def spoil_the_last_safetensors():
    from transformers import Trainer

    use_fsdp({})
    save = Trainer._save

    def spoiling(trainer, folder, state_dict):
        if state_dict and trainer.state.global_step == 12:
            state_dict["model.norm.weight"][0] += 1
        save(trainer, folder, state_dict)

    Trainer._save = spoiling


def test_a_checkpoint_whose_two_copies_of_the_weights_differ_is_tainted(tmp_path, service):
    job = Sharded(tmp_path, service)
    job.prepare = spoil_the_last_safetensors
    assert job.errors() == {""}
    assert (job.grades["checkpoint-9"], job.grades["checkpoint-12"]) == ("screened", "tainted")
