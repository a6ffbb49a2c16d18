"""A DeepSpeed script that knows nothing of the audit. To audit it:

torchrun --nproc-per-node 3 -m replayaudit.launch THIS_FILE OUTPUT_DIR ZERO_STAGE
"""

import json
import sys
from pathlib import Path

import deepspeed
import torch
from tiny import STEPS, TEXT
from transformers import LlamaConfig, LlamaForCausalLM

output, stage = Path(sys.argv[1]), int(sys.argv[2])
torch.manual_seed(0)
sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
model = LlamaForCausalLM(LlamaConfig(vocab_size=128, num_hidden_layers=1, **sizes))
config = {
    "train_micro_batch_size_per_gpu": 2,
    "gradient_accumulation_steps": 2,
    "gradient_clipping": 1.0,
    "bf16": {"enabled": True},
    "zero_optimization": {"stage": stage, "reduce_bucket_size": 10_000},
    "optimizer": {"type": "AdamW", "params": {"lr": 3e-3, "torch_adam": True}},
    "scheduler": {"type": "WarmupLR", "params": {"warmup_num_steps": 8}},
}
engine = deepspeed.initialize(model=model, model_parameters=model.parameters(), config=config)[0]
losses = (engine.load_checkpoint(output)[1] or {}).get("losses", [])
batches = TEXT.unfold(0, 16, 7)[engine.global_rank :: engine.world_size].split(2)
for tokens in batches[len(losses) : 2 * STEPS]:
    tokens = tokens.to(engine.device)
    loss = engine(tokens, labels=tokens).loss
    engine.backward(loss)
    engine.step()
    losses.append(loss.item())
    if len(losses) % 6 == 0:
        engine.save_checkpoint(output, client_state={"losses": losses})
if engine.global_rank == 0:
    (output / "losses.json").write_text(json.dumps(losses))
