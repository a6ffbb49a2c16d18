"""Whatever wraps a model, it is certified, and its delivery gives the job's logits."""

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from replayaudit.torch.checkpoint import saved_names
from replayaudit.torch.delivery import sources, writing
from replayaudit.torch.provenance.description import Description
from tests.support.framework_jobs import EXAMPLES, Job, edited
from tests.torch.small_jobs import DDP, mlp, run

INNER = """
class Holder(torch.nn.Module):
    def forward(self, input_ids, labels):
        return self.inner(input_ids, labels=labels)

class Trainer(Trainer):
    def _save(self, output_dir=None, state_dict=None):
        bare.save_pretrained(output_dir)

(model := Holder()).inner = bare
"""
WAYS = {
    "compiled": """
bare.model.layers[0] = torch.compile(bare.model.layers[0], backend="eager")
model = torch.compile(bare, backend="eager")
arguments.remove_unused_columns = False
""",
    "saves its inner model": INNER,
    "has another head": "(model := bare).lm_head = torch.nn.Sequential(torch.nn.Linear(32, 128))",
}
LOGITS = """
with torch.no_grad(), torch.compiler.set_stance("force_eager"):
    logits = bare.eval()(torch.arange(8)[None]).logits
torch.distributed.get_rank() or torch.save(logits, sys.argv[1] + "/logits.pt")
"""


def delivered(tmp_path, service, way, is_tied=True):
    edits = {
        "max_steps=STEPS": "max_steps=3",
        "embeddings=True": f"embeddings={is_tied}",
        "trainer = Trainer(LlamaForCausalLM(config)": (
            f"bare = LlamaForCausalLM(config)\n{WAYS[way]}\ntrainer = Trainer(model"
        ),
        "trainer.save_model()": LOGITS,
    }
    job = Job(tmp_path, service, edited(EXAMPLES / "trainer.py", tmp_path, edits), ranks=2)
    out = tmp_path / "a"
    assert job.train(out)[0].error == ""
    order = {"REPLAYAUDIT_VERIFY": str(out / "checkpoint-3"), "REPLAYAUDIT_HOST": "v{rank}"}
    assert job.train(out, **order)[0].error == ""
    return service.command("deliver", out, tmp_path / "m")


@pytest.mark.parametrize("way", ["compiled", "saves its inner model"])
def test_a_trainer_with_other_names_is_proved_and_delivered_under_the_models_own(
    tmp_path, service, way
):
    from transformers import AutoModelForCausalLM

    done = delivered(tmp_path, service, way)
    assert done.returncode == 0 and "from_pretrained could not" not in done.stdout, done.stderr
    logits = AutoModelForCausalLM.from_pretrained(tmp_path / "m")(torch.arange(8)[None]).logits
    torch.testing.assert_close(logits, torch.load(tmp_path / "a/logits.pt"))


def test_a_model_that_from_pretrained_would_fill_with_random_weights_is_refused(tmp_path, service):
    done = delivered(tmp_path, service, "has another head", is_tied=False)
    assert done.returncode == 1 and "would draw lm_head.weight at random" in done.stderr
    assert not (tmp_path / "m").exists()


def test_a_tensor_is_found_under_another_name_only_in_its_section_and_with_its_values():
    saved = {"model._orig_mod.a": torch.ones(1), "model.b": torch.ones(2), "other.c": torch.ones(3)}
    mine = {"model.a": 9, "model.inner.b": 2, "model.c": 3, "model.d": 1}
    found = saved_names.find(mine, saved, lambda key, tensor: mine[key] == len(tensor))
    assert found == {"model.a": "model._orig_mod.a", "model.inner.b": "model.b"}


def trains(me):
    me.train(DDP(mlp()), count=2)


@pytest.mark.parametrize("as_saved", [False, True])
def test_no_flipped_bit_of_a_loops_index_is_delivered(tmp_path, as_saved):
    assert not run(tmp_path, trains, ranks=2).error
    index = (path := tmp_path / "run/attempt-1-step-2") / ".metadata"

    def model():
        return sources.as_saved(path) if as_saved else sources.model_in(path, Description(), [])

    assert model()
    data = index.read_bytes()
    for at in data.index(b"__1_0.distcp") + 2, *range(0, len(data), 97):
        index.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
        with pytest.raises(ValueError, match="is not as it was written"):
            model()


class Stage(nn.Module):
    def __init__(self, rank):
        super().__init__()
        self.add_module(f"stage{rank}", part := nn.Sequential(nn.Linear(32, 32), nn.Linear(32, 32)))
        part[1].weight = part[0].weight
        part.register_buffer("table", torch.ones(2), persistent=False)

    def forward(self, rows):
        return next(self.children())(rows)


def trains_a_stage(me):
    me.train(Stage(me.rank), count=2)


def test_each_ranks_part_of_a_model_has_its_tied_names_and_no_hidden_buffer(tmp_path):
    assert not run(tmp_path, trains_a_stage, ranks=2).error
    described = Description.read(folder := tmp_path / "run", 1)
    writing.write(sources.model_in(folder / "attempt-1-step-2", described, []), tmp_path)
    names = {*Stage(0).state_dict(), *Stage(1).state_dict()}
    assert load_file(tmp_path / "model.safetensors").keys() == names
