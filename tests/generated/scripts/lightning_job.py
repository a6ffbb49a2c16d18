"""A script for Lightning. It knows nothing of the audit."""

from typing import Any

import lightning
import parts
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.loggers import CSVLogger
from parts import OPTIONS, OUTPUT
from torch.optim import lr_scheduler, swa_utils
from torch.utils.data import DataLoader


class Module(lightning.LightningModule):
    def __init__(self, rate: float) -> None:
        super().__init__()
        self.save_hyperparameters()
        self.model = parts.Model()

    def training_step(self, tokens: torch.Tensor, index: int) -> torch.Tensor:
        loss = self.model(tokens)
        self.log("loss", loss, on_step=True, on_epoch=True, sync_dist=True)
        return loss

    def validation_step(self, tokens: torch.Tensor, index: int) -> None:
        self.log("score", self.model(tokens), sync_dist=True)

    def on_train_batch_start(self, *_: Any) -> None:
        self.steps_before = self.global_step

    def on_train_batch_end(self, *_: Any) -> None:
        if self.global_step > self.steps_before:
            parts.note_step(self.global_step, self.parameters())

    def configure_optimizers(self) -> Any:
        optimizer = torch.optim.AdamW(self.parameters(), self.hparams.rate)
        match OPTIONS["schedule"]:
            case "by step":
                schedule = lr_scheduler.CosineAnnealingLR(optimizer, parts.STEPS)
                return [optimizer], [{"scheduler": schedule, "interval": "step"}]
            case "by epoch":
                return [optimizer], [lr_scheduler.StepLR(optimizer, 1, 0.5)]
            case "plateau":
                schedule = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5)
                return [optimizer], [{"scheduler": schedule, "monitor": "score"}]
        return optimizer

    def train_dataloader(self) -> DataLoader:
        if OPTIONS["loader"] == "stateful":
            return parts.StatefulLoader(parts.TRAINING, parts.BATCH, generator=torch.Generator())
        return DataLoader(parts.TRAINING, parts.BATCH, shuffle=True, **workers)

    def val_dataloader(self) -> DataLoader:
        return DataLoader(parts.HELD_OUT, parts.BATCH, **workers)


lightning.seed_everything(0)
workers = {
    "workers": {"num_workers": 1},
    "persistent": {"num_workers": 1, "persistent_workers": True},
}.get(OPTIONS["loader"], {})
evaluations = {
    "no": {"limit_val_batches": 0},
    "epoch": {},
    "no sanity check": {"num_sanity_val_steps": 0},
    "twice an epoch": {"val_check_interval": 0.5},
    "every other epoch": {"check_val_every_n_epoch": 2},
}
saves = {
    "epoch": {},
    "epoch and last": {"save_last": True},
    "ranked": {"monitor": "score"},
    "3 steps": {"every_n_train_steps": 3},
    "4 steps": {"every_n_train_steps": 4},
    "epoch's end": {"save_on_train_epoch_end": True},
}
others = {
    "no": [],
    "early stopping": [callbacks.EarlyStopping("score", min_delta=9, patience=99)],
    "rate monitor": [callbacks.LearningRateMonitor()],
    "average": [callbacks.WeightAveraging(avg_fn=swa_utils.get_ema_avg_fn(0.9))],
    "growing accumulation": [callbacks.GradientAccumulationScheduler({0: 1, 1: 2})],
}
saver = callbacks.ModelCheckpoint(OUTPUT / "saves", save_top_k=-1, **saves[OPTIONS["save"]])
epochs = 6 if OPTIONS["evaluate"] == "every other epoch" else 3
trainer = lightning.Trainer(
    default_root_dir=OUTPUT,
    accelerator="cpu",
    devices=parts.RANKS,
    strategy="ddp",
    precision=OPTIONS["precision"],
    accumulate_grad_batches=1 if "accumulation" in OPTIONS["callback"] else OPTIONS["accumulate"],
    gradient_clip_val=OPTIONS["clip"],
    callbacks=[saver, *others[OPTIONS["callback"]]],
    logger=CSVLogger(OUTPUT) if OPTIONS["callback"] == "rate monitor" else False,
    enable_progress_bar=False,
    enable_model_summary=False,
    **{"max_epochs": epochs} if OPTIONS["length"] == "epochs" else {"max_steps": 4 * epochs},
    **evaluations[OPTIONS["evaluate"]],
)
trainer.fit(Module(3e-3))
