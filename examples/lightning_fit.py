"""A Lightning script that knows nothing of the audit. To audit it:

torchrun --nproc-per-node 3 -m replayaudit.launch THIS_FILE OUTPUT_DIR
"""

import os
import sys

import lightning
import torch
from lightning.pytorch.loggers import CSVLogger
from tiny import TEXT
from torch.utils.data import DataLoader
from transformers import LlamaConfig, LlamaForCausalLM


class LanguageModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
        config = LlamaConfig(vocab_size=128, num_hidden_layers=1, attention_dropout=0.1, **sizes)
        self.llama = LlamaForCausalLM(config)

    def training_step(self, tokens, index):
        loss = self.llama(tokens, labels=tokens).loss
        self.log("loss", loss, on_step=True, on_epoch=True, sync_dist=True)
        return loss

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=3e-3)
        schedule = torch.optim.lr_scheduler.LinearLR(optimizer, total_iters=8)
        return [optimizer], [{"scheduler": schedule, "interval": "step"}]


lightning.seed_everything(0)
model = LanguageModel()
trainer = lightning.Trainer(
    default_root_dir=sys.argv[1],
    devices=int(os.environ.get("LOCAL_WORLD_SIZE", 1)),
    max_epochs=4,
    accumulate_grad_batches=int(os.environ.get("ACCUMULATE", 2)),
    gradient_clip_val=1.0,
    logger=CSVLogger(sys.argv[1]),
    log_every_n_steps=1,
)
trainer.fit(model, DataLoader(TEXT.unfold(0, 16, 3)[:36], batch_size=2, shuffle=True))
if trainer.is_global_zero:
    torch.save(model.state_dict(), f"{sys.argv[1]}/weights.pt")
