"""What the audit costs a Hugging Face Trainer job under DDP: python bench/trainer.py --help

It runs the same script with the launcher and without, in turns, and compares the processor time
of a step, which a busy machine disturbs less than it does the clock.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time


def train(options):
    import torch
    import transformers

    ends = []

    class Clock(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            ends.append(time.process_time())

    width = options.width
    config = transformers.LlamaConfig(
        vocab_size=1024,
        num_hidden_layers=1,
        hidden_size=width,
        intermediate_size=width * 7 // 2,
        num_attention_heads=width // 128,
    )
    texts = torch.randint(1024, (4096, 512), generator=torch.Generator().manual_seed(0))
    arguments = transformers.TrainingArguments(
        output_dir=options.output,
        max_steps=options.steps,
        per_device_train_batch_size=options.tokens // 512,
        logging_steps=1,
        save_strategy="no",
        use_cpu=True,
    )
    data = [{"input_ids": each, "labels": each} for each in texts]
    model = transformers.LlamaForCausalLM(config)
    trainer = transformers.Trainer(model, arguments, train_dataset=data, callbacks=[Clock()])
    trainer.train()
    if arguments.process_index == 0:
        steps = [b - a for a, b in itertools.pairwise(ends[1:])]
        logs = trainer.state.log_history[2:-1]
        share = statistics.median(each.get("audit_time_share", 0) for each in logs)
        print(json.dumps({"step_s": statistics.median(steps), "logged_share": share}))


def measure(launcher):
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=3"]
    env = os.environ | {"REPLAYAUDIT_HOST": "h{rank}", "OMP_NUM_THREADS": "1"}
    with tempfile.TemporaryDirectory() as output:
        script = [__file__, *sys.argv[1:], "--output", output]
        command = [*torchrun, "--local-addr=127.0.0.1", *launcher, *script]
        done = subprocess.run(command, env=env, capture_output=True, text=True, check=True)
    return json.loads(done.stdout.splitlines()[-1])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=2048)
    parser.add_argument("--tokens", type=int, default=2048, help="for each rank, in each step")
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--output", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.output:
        train(options)
    else:
        for _ in range(options.rounds):
            plain, audited = measure([]), measure(["-m", "replayaudit.launch"])
            print(
                f"{plain['step_s']:.2f} s a step, and {audited['step_s']:.2f} s audited: "
                f"{audited['step_s'] / plain['step_s'] - 1:.1%} more. "
                f"The audit logged {audited['logged_share']:.1%} of the audited time",
                flush=True,
            )
