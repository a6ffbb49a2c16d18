"""A job for each framework that saves three steps, and asks for the checkpoint in $ASKS.

That is "", "newest" or a path.
"""

import functools
import importlib
import json
import os
import pickle
import runpy
import signal
import traceback
from pathlib import Path

from replayaudit.torch import StepAudit
from tests.support import framework_jobs
from tests.support.framework_jobs import EXAMPLES, Job, edited

HERE = Path(__file__).parent
LOOP = """
import os, sys, torch
from replayaudit.torch import Audit

torch.distributed.init_process_group("gloo")
torch.manual_seed(0)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
optimizer = torch.optim.SGD(model.parameters())
asks = os.environ["ASKS"]
how = {"resume": "recommended" if asks == "newest" else asks} if asks else {}
audit = Audit(model, optimizer, folder=sys.argv[1] + "/replayaudit", checkpoint_every=1, **how)
for _ in audit.steps(3):
    audit.gradient(lambda rows: model(rows).square().sum().backward())(torch.eye(8))
    optimizer.step(), optimizer.zero_grad()
"""


class Asker:
    #: Where it saves a step, within its output folder.
    saves: str
    #: The function beneath the adapter that reads a checkpoint: its module, and its name there.
    loader: tuple[str, str]
    #: How many ranks it takes to get as far as that.
    ranks = 1

    def __init__(self, root, service):
        self.job = Job(root, service, self.script(root), ranks=2)

    def arguments(self, output):
        return [output]

    def asking(self, output, asks):
        """The environment in which it does."""
        return {"ASKS": str(asks)}

    def path_in(self, *call):
        """The checkpoint in the arguments of the `loader`."""
        return next(each for each in call if isinstance(each, Path | str))

    def prepare(self):
        """Is called before the framework is imported."""

    def train(self, output, **env):
        how = self.asking(output, "") | env
        assert {each.error for each in self.job.train(*self.arguments(output), **how)} == {""}


class Loop(Asker):
    ranks = 2
    saves, loader = (
        "replayaudit/attempt-1-step-{}",
        ("replayaudit.torch.checkpoint.saving", "_load"),
    )

    def script(self, root):
        (root / "loop.py").write_text(LOOP)
        return root / "loop.py"


class Trainer(Asker):
    saves, loader = "checkpoint-{}", ("transformers.trainer", "Trainer._load_from_checkpoint")

    def script(self, root):
        edits = {"max_steps=STEPS": "max_steps=3", "save_steps=3": "save_steps=1"}
        edits |= {"save_total_limit=1,": "", "import sys": "import os, sys"}
        edits["trainer.train()"] = "trainer.train((a := os.environ['ASKS']) == 'newest' or a)"
        return edited(EXAMPLES / "trainer.py", root, edits)


class Lightning(Asker):
    saves = "checkpoints/step={}.ckpt"
    loader = "lightning.pytorch.plugins", "TorchCheckpointIO.load_checkpoint"

    def script(self, root):
        saver = "lightning.pytorch.callbacks.ModelCheckpoint(filename='{step}', save_top_k=-1)"
        edits = {"max_epochs=4": f"max_epochs=3, limit_train_batches=2, callbacks={saver}"}
        edits["CSVLogger(sys.argv[1])"] = "False"
        asks = "{'': None, 'newest': 'last'}.get(a := os.environ['ASKS'], a)"
        edits["shuffle=True)"] = f"shuffle=True), ckpt_path={asks}"
        return edited(EXAMPLES / "lightning_fit.py", root, edits)


class DeepSpeed(Asker):
    saves = "global_step{}"
    loader = "deepspeed.runtime.engine", "DeepSpeedEngine._load_checkpoint"

    def script(self, root):
        asks = "asks = os.environ['ASKS']\n"
        asks += "place = os.path.split(asks) if '/' in asks else sys.argv[1:2]\n"
        edits = {"% 6": "% 2", "2 * STEPS": "6", "import sys": f"import os, sys\n{asks}"}
        edits["engine.load_checkpoint(output)"] = "asks and engine.load_checkpoint(*place)"
        return edited(EXAMPLES / "deepspeed_zero.py", root, edits)

    def arguments(self, output):
        return [output, 1]

    def asking(self, output, asks):
        return {"ASKS": str(asks), "REPLAYAUDIT_FOLDER": str(output / "replayaudit")}

    def path_in(self, _engine, folder, tag, *_):
        return Path(folder, tag)


class TorchTitan(Asker):
    saves = "checkpoint/step-{}"
    loader = "torchtitan.components.checkpointer", "CheckpointManager._load_checkpoint"

    def script(self, root):
        texts = (json.dumps({"text": f"{n} squared is {n * n}"}) for n in range(400))
        (root / "texts.jsonl").write_text("\n".join(texts))
        return HERE / "titan_on_cpu.py"

    def arguments(self, output):
        return ["--module", "titan_on_cpu", "--config", "llama", "--output-dir", output]

    def asking(self, output, asks):
        saves = {"interval": 1, "keep_latest_k": 0, "last_save_model_only": False}
        if isinstance(asks, Path) and asks.parent == output / "checkpoint":
            saves["load_step"] = int(asks.name.removeprefix("step-"))
        elif isinstance(asks, Path):
            saves |= {"initial_load_path": str(asks), "initial_load_model_only": False}
        recipe = {f"checkpointer.{k}": v for k, v in saves.items()} | {"training.steps": 3}
        return {"RECIPE": json.dumps(recipe), "TEXTS": str(self.job.root / "texts.jsonl")}

    def prepare(self):
        runpy.run_path(str(self.job.script))["stand_in_for_the_gpu"]()
        for name in "torchtitan.train", "torchtitan_recipes.tests.models.llama3":
            importlib.import_module(name)


class Megatron(Asker):
    saves = "iter_{}"
    #: The first thing that `load` calls. The audit wraps `load` itself in place.
    loader = "megatron.core.dist_checkpointing.serialization", "verify_checkpoint_and_load_strategy"

    def script(self, root):
        asks = """main.__globals__.update(STEPS=3, SAVE_EVERY=1)
    (latest := Path(sys.argv[1], "latest")).parent.mkdir(exist_ok=True)
    latest.unlink(missing_ok=True)
    has_newest = latest.with_name("iter_3").exists() or "REPLAYAUDIT_RESUME" in os.environ
    if (asks := os.environ["ASKS"]) and (asks != "newest" or has_newest):
        latest.write_text("iter_3" if asks == "newest" else asks)
    try:"""
        edits = {"try:": asks, "Path(__file__).parents[2]": f"Path({str(EXAMPLES.parent)!r})"}
        return edited(HERE / "megatron_on_cpu.py", root, edits)

    asking = DeepSpeed.asking

    def prepare(self):
        importlib.import_module("torch.jit").script = lambda function: function


def loading(coordinator, asker, trains=False):
    """Gives a function that says what a job loads, or why it is refused.

    Each job is forked from this process, which imports the framework once, and ends as it loads.
    One that `trains` ends after its first step instead, and gives that.
    """
    asker.prepare()
    owner = importlib.import_module(asker.loader[0])
    *kind, name = asker.loader[1].split(".")
    answer = asker.job.root / "answer"

    def end(outcome):
        if os.environ["RANK"] == "0":
            answer.write_bytes(pickle.dumps(outcome))
        else:
            signal.pause()  # Rank 0 may still need it.
        os._exit(0)

    owner = getattr(owner, *kind) if kind else owner

    @functools.wraps(getattr(owner, name))
    def loader(*call, **named):
        end(Path(asker.path_in(*call, *named.values())))

    def end_step(audit, original=StepAudit.end_step):
        original(audit)
        end(audit._world.step)

    if trains:
        StepAudit.end_step = end_step
    else:
        setattr(owner, name, loader)
        StepAudit._start = lambda *_: end(None)
    (plan := asker.job.root / "no-faults.json").write_text('{"corruptions": []}')

    def start(rank, argv, env):
        if child := os.fork():
            return child
        try:
            end(
                framework_jobs._rank(rank, coordinator, asker.ranks, argv, env, plan, None, 0).error
            )
        finally:
            end(traceback.format_exc())

    def load(output, env):
        answer.unlink(missing_ok=True)
        argv = [str(each) for each in (asker.job.script, *asker.arguments(output))]
        first, *others = (start(rank, argv, asker.job.env | env) for rank in range(asker.ranks))
        os.waitpid(first, 0)
        for each in others:
            os.kill(each, signal.SIGKILL)
            os.waitpid(each, 0)
        return pickle.loads(answer.read_bytes())

    return load
