"""A loop on Hugging Face's Accelerate that knows nothing of the audit. To audit it:

torchrun --nproc-per-node 3 -m replayaudit.launch THIS_FILE OUTPUT_DIR
"""

import sys
from pathlib import Path

import torch
from accelerate import Accelerator
from accelerate.utils import ProjectConfiguration, set_seed
from tiny import STEPS, TEXT
from transformers import LlamaConfig, LlamaForCausalLM

set_seed(0)
project = ProjectConfiguration(sys.argv[1], automatic_checkpoint_naming=True, total_limit=1)
accelerator = Accelerator(
    cpu=not torch.cuda.is_available(), gradient_accumulation_steps=2, project_config=project
)
sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
config = LlamaConfig(vocab_size=128, num_hidden_layers=1, tie_word_embeddings=True, **sizes)
model = LlamaForCausalLM(config)
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
loader = torch.utils.data.DataLoader(TEXT.unfold(0, 16, 7), 2, generator=torch.Generator())
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
schedule = torch.optim.lr_scheduler.LinearLR(optimizer, total_iters=8)
accelerator.register_for_checkpointing(schedule)
if any(Path(sys.argv[1]).glob("checkpoints/checkpoint_*")):
    accelerator.load_state()

for tokens in accelerator.skip_first_batches(loader, 2 * schedule.last_epoch):
    if schedule.last_epoch == STEPS:
        break
    with accelerator.accumulate(model):
        accelerator.backward(model(tokens, labels=tokens).loss)
        if accelerator.sync_gradients:
            accelerator.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
    if accelerator.sync_gradients:
        schedule.step()
        if schedule.last_epoch % 3 == 0:
            project.iteration = schedule.last_epoch
            accelerator.save_state()
accelerator.end_training()
