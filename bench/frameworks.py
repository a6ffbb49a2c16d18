"""What the audit costs each framework: make framework-overhead ARGS=--help

It trains one Llama-like layer on 3 ranks, without the launcher and with it, in turns, and compares
the processor time of a step, which a busy machine disturbs less than it does the clock. The first
two steps are skipped, and no checkpoint is written.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
RANKS, WORDS, HEAD_WIDTH = 3, 2048, 128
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


def trainer(width, steps, output):
    """DDP in float32."""
    import transformers

    arguments = transformers.TrainingArguments(
        output_dir=str(output),
        max_steps=steps,
        per_device_train_batch_size=SEQUENCES,
        gradient_accumulation_steps=MICRO_BATCHES,
        logging_steps=1,
        save_strategy="no",
        use_cpu=True,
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
    data = texts(steps * MICRO_BATCHES * SEQUENCES, seed=engine.global_rank)
    for tokens in data.split(SEQUENCES):
        engine.backward(engine(tokens, labels=tokens).loss)
        engine.step()


def titan(width, steps, output):
    """FSDP2 in bfloat16: the tests' recipe, with a wider model."""
    import titan_on_cpu

    titan_on_cpu.patch()
    from torchtitan.models.llama3 import flavors
    from torchtitan.train import main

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
        attn_backend="varlen",
        enable_sp=config.parallelism.enable_sequence_parallel,
    )
    training.steps, config.checkpointer = steps, None
    training.num_tokens_per_microbatch_per_dp_rank = SEQUENCES * LENGTH
    training.num_tokens_per_train_step = RANKS * MICRO_BATCHES * SEQUENCES * LENGTH
    config.debug.deterministic = False  # so that the audited job alone pays for determinism
    titan_on_cpu.wide = lambda: config
    sys.argv[1:] = "--module", "titan_on_cpu", "--config", "wide", "--output-dir", str(output)
    main()


def megatron(width, steps, output):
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
    configure = example.TransformerConfig
    example.TransformerConfig = lambda **given: configure(**given | layer)
    example.STEPS, example.LENGTH, example.WORDS = steps, LENGTH, WORDS
    example.SEQUENCES, example.SAVE_EVERY = SEQUENCES, steps + 1
    example.main(output)


FRAMEWORKS = {each.__name__: each for each in (trainer, titan, lightning, deepspeed, megatron)}


def time_this_rank(framework, width, steps, output):
    """Every framework here ends in PyTorch's Adam, so a step lasts from one update to the next."""
    from torch.optim import Adam
    from torch.optim.optimizer import register_optimizer_step_post_hook

    ends = []

    def note(optimizer, *_):
        if isinstance(optimizer, Adam):
            ends.append(time.process_time())

    register_optimizer_step_post_hook(note)
    FRAMEWORKS[framework](width, steps, output)
    assert len(ends) == steps, f"{len(ends)} updates in {steps} steps"
    (output / f"seconds-{os.environ['RANK']}").write_text(str((ends[-1] - ends[1]) / (steps - 2)))


def measure(framework, options, audited):
    """The mean processor time of a step, over all ranks."""
    with tempfile.TemporaryDirectory() as folder:
        output = Path(folder)
        command = [sys.executable, "-m", "torch.distributed.run", "--standalone"]
        command += [f"--nproc-per-node={RANKS}", "--local-addr=127.0.0.1"]
        command += ["-m", "replayaudit.launch"] if audited else []
        command += [__file__, framework, f"--width={options.width}", f"--steps={options.steps}"]
        env = os.environ | {
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo",
            "REPLAYAUDIT_HOST": "h{rank}",
            "REPLAYAUDIT_FOLDER": str(output / "audit"),
        }
        done = subprocess.run(
            [*command, f"--output={output}"], env=env, capture_output=True, text=True
        )
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        assert (output / "audit").exists() == audited
        return statistics.mean(float((output / f"seconds-{n}").read_text()) for n in range(RANKS))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=FRAMEWORKS, help=", ".join(FRAMEWORKS))
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--output", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.output:
        sys.path += [str(ROOT / "examples"), str(ROOT / "tests/frameworks")]
        time_this_rank(*options.frameworks, options.width, options.steps, options.output)
    else:
        for _ in range(options.rounds):
            for name in options.frameworks:
                plain, audited = (measure(name, options, each) for each in (False, True))
                print(
                    f"{name}: {plain:.2f} s a step, and {audited:.2f} s audited: "
                    f"{audited / plain - 1:.0%} more, at a load of {os.getloadavg()[0]:.0f}",
                    flush=True,
                )
