"""What the audit costs each framework, and a plain loop on the same model: make framework-overhead

Four jobs train one Llama-like layer on 3 ranks each: the framework's and the plain loop's, with the
audit and without. They take short turns, and are timed by the clock. No timed step has
a sample or a checkpoint. Linux only.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack, suppress
from dataclasses import replace
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parents[1]
RANKS, WORDS, HEAD_WIDTH = 3, 2048, 128
PATIENCE_S = 600
#: The first is sampled, DDP settles in the second, and the replay log is tried until the sixth.
WARM_STEPS = 6
MICRO_BATCHES, SEQUENCES, LENGTH = 2, 2, 512  # 2,048 tokens for each rank in each step


def texts(count, length=LENGTH, seed=0):
    import torch

    return torch.randint(WORDS, (count, length), generator=torch.Generator().manual_seed(seed))


def llama(width):
    import transformers

    transformers.set_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=WORDS,
        num_hidden_layers=1,
        hidden_size=width,
        intermediate_size=width * 7 // 2,
        num_attention_heads=width // HEAD_WIDTH,
    )
    return transformers.LlamaForCausalLM(config)


def trainer(width, steps, output, **changes):
    """DDP in float32."""
    import transformers

    arguments = transformers.TrainingArguments(
        output_dir=str(output),
        max_steps=steps,
        per_device_train_batch_size=SEQUENCES,
        gradient_accumulation_steps=MICRO_BATCHES,
        logging_steps=1,
        save_strategy="no",
        **{"use_cpu": True} | changes,
    )
    data = [{"input_ids": each, "labels": each} for each in texts(4096)]
    transformers.Trainer(llama(width), arguments, train_dataset=data).train()


def lightning(width, steps, output):
    """DDP in float32."""
    import torch
    from lightning import LightningModule, Trainer

    class LanguageModel(LightningModule):
        def __init__(self):
            super().__init__()
            self.llama = llama(width)

        def training_step(self, tokens, index):
            return self.llama(tokens, labels=tokens).loss

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters(), lr=1e-4)

    Trainer(
        default_root_dir=output,
        accelerator="cpu",
        devices=RANKS,
        max_steps=steps,
        accumulate_grad_batches=MICRO_BATCHES,
        gradient_clip_val=1.0,
        enable_checkpointing=False,
    ).fit(LanguageModel(), torch.utils.data.DataLoader(texts(4096), batch_size=SEQUENCES))


def deepspeed(width, steps, output):
    """ZeRO 2 in bfloat16."""
    from deepspeed import initialize

    model = llama(width)
    config = {
        "train_micro_batch_size_per_gpu": SEQUENCES,
        "gradient_accumulation_steps": MICRO_BATCHES,
        "gradient_clipping": 1.0,
        "bf16": {"enabled": True},
        "zero_optimization": {"stage": 2, "reduce_bucket_size": 8 * width * width},
        "optimizer": {"type": "AdamW", "params": {"lr": 1e-4, "torch_adam": True}},
    }
    engine = initialize(model=model, model_parameters=model.parameters(), config=config)[0]
    engine.load_checkpoint(output)
    for tokens in own_texts(steps):
        engine.backward(engine(tokens, labels=tokens).loss)
        engine.step()


def titan(width, steps, output, train=None, attention="varlen", change=lambda config: config):
    """FSDP2 in bfloat16: the tests' recipe, with a wider model."""
    import titan_on_cpu

    titan_on_cpu.patch()
    from torchtitan.models.llama3 import flavors
    from torchtitan.train import main
    from torchtitan.trainer import Trainer

    Trainer.train = train or Trainer.train
    file = output / f"texts-{os.environ['RANK']}.jsonl"
    documents = ("".join(chr(32 + n % 95) for n in row) for row in texts(512, LENGTH - 1).tolist())
    file.write_text("\n".join(json.dumps({"text": each}) for each in documents))
    os.environ["TEXTS"] = str(file)

    config = titan_on_cpu.llama()
    model, training = config.model, config.training
    model.dim, model.max_context_length, training.max_context_length = width, LENGTH, LENGTH
    model.tok_embeddings = replace(model.tok_embeddings, embedding_dim=width)
    model.norm = replace(model.norm, normalized_shape=width)
    model.lm_head = replace(model.lm_head, in_features=width)
    model.layers = flavors._build_llama3_layers(
        n_layers=1,
        dim=width,
        n_heads=width // HEAD_WIDTH,
        hidden_dim=width * 7 // 2,
        rope=replace(model.layers[0].attention.rope, dim=HEAD_WIDTH, max_context_length=LENGTH),
        attn_backend=attention,
        enable_sp=config.parallelism.enable_sequence_parallel,
    )
    training.steps, config.checkpointer = steps, None
    training.num_tokens_per_microbatch_per_dp_rank = SEQUENCES * LENGTH
    ranks = int(os.environ["WORLD_SIZE"])
    training.num_tokens_per_train_step = ranks * MICRO_BATCHES * SEQUENCES * LENGTH
    config.debug.deterministic = False  # so that the audited job alone pays for determinism
    titan_on_cpu.wide = lambda: change(config)
    sys.argv[1:] = "--module", "titan_on_cpu", "--config", "wide", "--output-dir", str(output)
    main()


def megatron(width, steps, output, train=None, **changes):
    """Its DDP and distributed optimizer in bfloat16: the example, with a wider model."""
    import megatron_on_cpu

    megatron_on_cpu.patch()
    import megatron_gpt as example
    import torch

    layer = {
        "num_layers": 1,
        "hidden_size": width,
        "ffn_hidden_size": width * 7 // 2,
        "num_attention_heads": width // HEAD_WIDTH,
        "gated_linear_unit": True,
        "activation_func": torch.nn.functional.silu,
        "add_bias_linear": False,
    }
    layer |= changes.get("TransformerConfig", {})
    megatron_on_cpu.vary(vars(example), changes | {"TransformerConfig": layer})
    example.DistributedDataParallel = train or example.DistributedDataParallel
    example.STEPS, example.LENGTH, example.WORDS = steps, LENGTH, WORDS
    example.SEQUENCES = SEQUENCES * layer.get("context_parallel_size", 1)
    example.SAVE_EVERY = steps + 1
    example.main(output)


def plain_loop(model, micro_batch, data, steps, output):
    """A loop of one's own, under `Audit` if the job is audited."""
    import torch

    from replayaudit.torch import Audit

    def gradient(batches):
        for batch in batches:
            model.require_backward_grad_sync = batch is batches[-1]
            micro_batch(batch)

    optimizer, numbers = torch.optim.AdamW(model.parameters(), lr=1e-4), range(steps)
    if "REPLAYAUDIT_FOLDER" in os.environ:
        torch.use_deterministic_algorithms(True)
        audit = Audit(model, optimizer, run="plain", folder=output / "audit")
        gradient, numbers = audit.gradient(gradient), audit.steps(steps)
    for _ in numbers:
        gradient([next(data) for _ in range(MICRO_BATCHES)])
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()


def own_texts(steps, length=LENGTH):
    data = texts(steps * MICRO_BATCHES * SEQUENCES, length, int(os.environ["RANK"]))
    return iter(data.split(SEQUENCES))


def llama_loop(model, steps, output):
    def micro_batch(tokens):
        model(tokens, labels=tokens).loss.backward()

    plain_loop(model, micro_batch, own_texts(steps), steps, output)


def plain_ddp(width, steps, output):
    """DDP in float32."""
    import torch

    torch.distributed.init_process_group("gloo")
    llama_loop(torch.nn.parallel.DistributedDataParallel(llama(width)), steps, output)


def plain_fsdp(width, steps, output):
    """FSDP2 in bfloat16 with float32 shards, which is PyTorch's nearest to ZeRO."""
    import torch
    from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

    torch.distributed.init_process_group("gloo")
    mesh = torch.distributed.init_device_mesh("cpu", (RANKS,))
    policy = MixedPrecisionPolicy(torch.bfloat16)
    llama_loop(fully_shard(llama(width), mesh=mesh, mp_policy=policy), steps, output)


def plain_titan(width, steps, output):
    """The model, sharded and compiled, and the data, as TorchTitan has prepared them."""

    def train(trainer):
        import torch

        engine, data = trainer.engine, trainer.microbatch_generator(trainer.dataloader)
        tokens = torch.tensor(RANKS * MICRO_BATCHES * SEQUENCES * LENGTH)

        def prepare(batch):
            counts = batch.routing_token_counts
            return engine._preprocess_microbatch_group([batch], global_routing_token_counts=counts)

        def micro_batch(batch):
            inputs, labels, model_kwargs, loss_kwargs = batch
            loss_kwargs = loss_kwargs | {"global_loss_token_counts": tokens}
            engine._non_pp_forward_backward_microbatch(
                inputs=inputs, labels=labels, model_kwargs=model_kwargs, loss_kwargs=loss_kwargs
            )

        plain_loop(engine.model_parts[0], micro_batch, map(prepare, data), steps, output)

    titan(width, steps, output, train)


def plain_megatron(width, steps, output):
    """Megatron's model in bfloat16, under PyTorch's DDP."""

    def train(_config, _sums, half):
        import megatron_gpt as example
        import torch

        def micro_batch(tokens):
            example.forward_step(iter([tokens]), model)[0].mean().backward()

        model = torch.nn.parallel.DistributedDataParallel(half)
        plain_loop(model, micro_batch, own_texts(steps, LENGTH + 1), steps, output)
        sys.exit()

    megatron(width, steps, output, train)


#: Each plain loop, and the frameworks that train the same model.
GROUPS = {
    "plain_ddp": ["trainer", "lightning"],
    "plain_fsdp": ["deepspeed"],
    "plain_titan": ["titan"],
    "plain_megatron": ["megatron"],
}


def train_by_turns(train, width, steps, output, pipe):
    """Every job here ends in PyTorch's Adam, so a step lasts from one update to the next."""
    from torch.optim import Adam
    from torch.optim.optimizer import register_optimizer_step_post_hook

    updates = []

    def wait_for_turn(optimizer, *_):
        updates.extend([optimizer] * isinstance(optimizer, Adam))
        if isinstance(optimizer, Adam) and len(updates) >= WARM_STEPS:
            pipe.send("stepped")
            pipe.recv()

    if "REPLAYAUDIT_FOLDER" in os.environ:
        from replayaudit.torch.internals import StepWatcher
        from replayaudit.torch.replay.gradients import GradientAudit

        GradientAudit._is_drawn = lambda *_: False
        wait_for_turn = StepWatcher(wait_for_turn)  # Any other hook keeps replicas from voting.
    register_optimizer_step_post_hook(wait_for_turn)
    sys.path += [str(ROOT / "examples"), str(ROOT / "tests/frameworks")]
    train(width, steps, output)


class Job:
    script, size = __file__, RANKS

    def __init__(self, stack, name, audited, options, checkout=None):
        """`checkout` is a built one of another commit."""
        self.name, self.audited, self.steps_s, self.pipes, self.ranks = name, audited, [], [], []
        folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self._output = output = Path(stack.enter_context(folder))
        python = f"{checkout}/.venv/bin/python" if checkout else sys.executable
        command = [python, *["-m", "replayaudit.launch"] * (audited and name not in GROUPS)]
        steps = WARM_STEPS + options.rounds * options.steps
        command += [self.script, name, f"--width={options.width}", f"--steps={steps}"]
        with socket.create_server(("127.0.0.1", 0)) as free:
            host, port = free.getsockname()
        env = {"MASTER_ADDR": host, "MASTER_PORT": port, "GLOO_SOCKET_IFNAME": "lo"}
        env |= {"WORLD_SIZE": self.size, "LOCAL_WORLD_SIZE": self.size, "OMP_NUM_THREADS": 1}
        # DeepSpeed compiles an extension, which other checkouts must not rebuild meanwhile.
        env["TORCH_EXTENSIONS_DIR"] = ROOT / ".venv/torch-extensions"
        if audited:
            env |= {"REPLAYAUDIT_HOST": "h{rank}", "REPLAYAUDIT_FOLDER": output / "audit"}
        log = stack.enter_context((output / "log").open("w"))
        for rank in range(self.size):
            mine, theirs = Pipe()
            place = env | {"RANK": rank, "LOCAL_RANK": rank}
            process = subprocess.Popen(
                [*command, f"--output={output}", f"--pipe={theirs.fileno()}"],
                env=os.environ | {key: str(value) for key, value in place.items()},
                stdout=log,
                stderr=log,
                pass_fds=[theirs.fileno()],
                process_group=0,
            )
            theirs.close()
            stack.callback(kill, process)
            self.pipes.append(mine)
            self.ranks.append(process)

    def wait(self):
        try:
            for pipe in self.pipes:
                pipe.recv() if pipe.poll(PATIENCE_S) else self._fail()
        except EOFError:
            self._fail()

    def go(self):
        for pipe in self.pipes:
            pipe.send("go")

    def check_ending(self):
        failed = [each for each in self.ranks if each.wait(PATIENCE_S)]
        if failed or (self._output / "audit").exists() != self.audited:
            self._fail()

    def _fail(self):
        sys.exit(f"{self.name} failed:\n{(self._output / 'log').read_text()[-6000:]}")


def kill(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def added_in_each_round(base, audited, options):
    rounds = [slice(n * options.steps, (n + 1) * options.steps) for n in range(options.rounds)]
    return [100 * (sum(audited.steps_s[r]) / sum(base.steps_s[r]) - 1) for r in rounds]


def measure(plain, frameworks, options):
    from job import record
    from turns import take_turns

    with ExitStack() as stack:
        names = [*[plain] * options.plain, *frameworks]
        kinds = [(False, options), (True, options), *((True, options, old) for old in options.old)]
        groups = [[Job(stack, name, *kind) for kind in kinds] for name in names]
        jobs = [job for group in groups for job in group]
        for job in jobs:
            job.wait()
        for _ in range(options.rounds * options.steps):
            for job, step_s in zip(jobs, take_turns(jobs), strict=True):
                job.steps_s.append(round(step_s, 4))
                job.wait()
        for action in Job.go, Job.check_ending:
            for job in jobs:
                action(job)
    means = {}
    for base, audited, *olds in groups:
        added = added_in_each_round(base, audited, options)
        means[base.name] = mean(added)
        results = {
            "baseline": f"{mean(base.steps_s):.2f} s",
            "added": f"{1000 * (mean(audited.steps_s) - mean(base.steps_s)):.0f} ms",
            "time added": f"{mean(added):+.1f}% ({' '.join(f'{each:+.1f}%' for each in added)})",
        }
        if options.plain:
            results["above the plain loop"] = f"{mean(added) - means[plain]:+.1f} points"
        for path, old in zip(options.old, olds, strict=True):
            results[Path(path).name] = f"{mean(added_in_each_round(base, old, options)):+.1f}%"
        print(f"{base.name}:", "; ".join(f"{k} {v}" for k, v in results.items()), flush=True)
        steps = {"unaudited_s": base.steps_s, "audited_s": audited.steps_s}
        record(options, job=base.name, load=round(os.getloadavg()[0]), **results, **steps)


if __name__ == "__main__":
    every = [name for names in GROUPS.values() for name in names]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=every, help=", ".join(every))
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=3, help="of each job, in a round")
    parser.add_argument("--plain", action=argparse.BooleanOptionalAction, default=True, help="loop")
    parser.add_argument("--old", nargs="*", default=[], help="built checkouts, to take turns too")
    parser.add_argument("--out", type=Path, help="also append the results to this file, as JSON")
    parser.add_argument("--output", type=Path, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    parser.add_argument("--pipe", type=int, default=argparse.SUPPRESS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if "pipe" in options:
        how = options.width, options.steps, options.output, Connection(options.pipe)
        train_by_turns(globals()[options.frameworks[0]], *how)
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        sys.path.insert(0, str(ROOT / "bench/screen"))
        for plain, names in GROUPS.items():
            if chosen := [name for name in names if name in options.frameworks]:
                measure(plain, chosen, options)
