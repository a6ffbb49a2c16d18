"""A small Llama for the demo and bench/recovery, in a plain loop under FSDP2 or in `Trainer`.

llama.py loop|trainer FOLDER STEPS SAVE_EVERY
"""

import os
import sys
from pydoc_data.topics import topics

import torch
import torch.distributed as dist
import transformers
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from transformers import LlamaConfig, LlamaForCausalLM

from replayaudit.torch import Audit

TOKENS, ROWS = 32, 2


def with_trainer(model: LlamaForCausalLM, text: torch.Tensor) -> None:
    rows = [{"input_ids": row, "labels": row} for row in text.unfold(0, TOKENS, TOKENS)[:1000]]
    arguments = transformers.TrainingArguments(
        folder,
        max_steps=steps,
        save_steps=save_every,
        save_total_limit=2,
        per_device_train_batch_size=ROWS,
        ddp_find_unused_parameters=False,
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = transformers.Trainer(model, arguments, train_dataset=rows)
    trainer.train()
    trainer.save_model(f"{folder}/final")


def in_a_loop(model: LlamaForCausalLM, text: torch.Tensor) -> None:
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    for module in *model.model.layers, model:
        fully_shard(module, mesh=mesh)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)

    def gradient(tokens: torch.Tensor) -> None:
        model(input_ids=tokens, labels=tokens).loss.backward()

    to_do = range(steps)
    if run := os.environ.get("REPLAYAUDIT_RUN"):
        audit = Audit(model, optimizer, run=run, folder=folder, checkpoint_every=save_every)
        gradient, to_do = audit.gradient(gradient), audit.steps(steps)
    for step in to_do:
        draws = torch.Generator().manual_seed(1000 * step + dist.get_rank())
        starts = torch.randint(len(text) - TOKENS, (ROWS, 1), generator=draws)
        gradient(text[starts + torch.arange(TOKENS)])
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()


if __name__ == "__main__":
    kind, folder, steps, save_every = sys.argv[1], sys.argv[2], *map(int, sys.argv[3:])
    torch.use_deterministic_algorithms(True)
    torch.manual_seed(0)
    sizes = {"hidden_size": 64, "intermediate_size": 176, "num_attention_heads": 2}
    config = LlamaConfig(vocab_size=256, num_hidden_layers=2, use_cache=False, **sizes)
    manual = "".join(topics[name] for name in sorted(topics)).encode()[:100_000]
    train = with_trainer if kind == "trainer" else in_a_loop
    train(LlamaForCausalLM(config).train(), torch.tensor(list(manual)))
